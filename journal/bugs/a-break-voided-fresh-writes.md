# A break voided fresh writes

**Found by** the fault suite, where `website-torn-pages` failed 4 runs of 62 and `folder-copied` 3 of 125. No answer was wrong.

**Cause.** A write is void unless its entry node knew of the break before it arrived. Three things made that late.

| delay | fix |
| --- | --- |
| Nobody told a gateway, and its poll of a dead run waited 4 s. | Members tell the gateways that have lately asked them. A gateway that sees a restart drops that poll, and asks often for 2 s. |
| The news was dated 0.25 s ahead. | 50 ms. The ports date what waited in a socket to before the pause, so this need only cover a hypervisor's queues. |
| The ports dated a write up to 0.25 s early. | They mark their sockets as the 50 ms end. |

A node on an old disk also broke the time for a roster that was long gone. It now waits 5 s where it is blank. To skip such ranges would have it vouch for a time that nobody had.

**What can't be mended.** A write that arrives before the news looks, to every node, like one that waited through a pause while the members ran and then restarted.
To begin it if its key has had no write since would undo nothing, but would begin it after its deadline, which promise 4 forbids. So `a_break_from_behind_a_cut_*` still refuses: two of its three members restart.
The same holds of a write that arrives after a cut has healed and before its node lists the members again. It can't be charged only 2/13 of the cut, as the other side may have been paused.

**Test.** `a_gateway_serves_fresh_writes_once_the_restarted_members_do` fails without either half of the first fix. The ports' half has only the two scenarios, which passed 8 short runs each.

## The put that `clocks` refused after 3.3 s

It was no break, though I had guessed one. A traced build showed a node whose wall clock was five hours ahead, with a second attempt open, so that its write had to keep its birth.
The owner called that birth early, and the node waited for it until its deadline. It now waits only for a birth that comes in time, and otherwise settles the other attempt and takes a new one (`a_write_waits_for_its_birth_only_if_*`).

## A node that had given its table up

A throttled node heard nobody, and dropped its table. Its line mended, and it talked with every peer, but pulled a table only 3.3 s later. Writes meanwhile were charged the whole cut, and refused.
The first guess was the charge for an unchecked clock, but the seed failed without either of its clauses. Unlisted nodes that are heard were already asked the time, but not those that went with a table. They now are.
`a_node_whose_line_has_mended_takes_writes` is that seed. Plain cuts of 25 and 30 s did not show it.
