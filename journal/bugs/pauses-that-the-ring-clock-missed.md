# Pauses that the ring clock missed

## The problem

[The ring clock](../decisions/ring-clock.md) left three ways for a paused machine to begin a late write. Each had a simulated story that failed.

| case | why the write landed |
| --- | --- |
| Most hosts are paused | The owner ran, and refused the write. Its next poll then put its clock *back* to the majority's, and the second try looked timely. |
| The owner or its members run 0.3.0 | They check no date, and their promises tell no time. A new reading of the owner's clock gave the write its whole time again. |
| The pause comes before the clock is set | A first correction can't be told from a wrong wall clock, so it did not count. |

## Most hosts

Clocks stop together, as when a hypervisor sleeps. They don't leap together. And a write that was saved during the pause took a quorum, so at least two hosts ran.

| option | verdict |
| --- | --- |
| The latest clock wins | Each leap of one wild clock refuses every write under way in the ring. |
| The same, but a host is believed once in ten minutes | It still misses a second pause, and laptops that wake a second off would keep a large ring unsure. |
| A node that steps back remembers it, and ages the writes from before | Writes and promises would have to carry that. It does nothing for fences, since the paused entry node never learns that it missed time. |
| **Two hosts that agree on a later time win** | Chosen |

Each node keeps the latest time that it and another host agreed on, which is *seconded*. No clock stays over 0.5 s below such a time. Nodes in doubt pass it on, so it spreads from two hosts to all.
Five random witnesses may all have been paused, so a node asks its fellows too before it steps back, or dismisses the time of a promise. A node that is sure sends none of this.

The later side of a healed cut now wins, where the larger one did. The other side refuses the writes that it has in hand, if the two differ by a deadline.

## Nodes of 0.3.0

The earlier entry gave this up because the first upgraded node has nobody to ask. But every release tells its own clock, and a difference of two readings needs no common time.
So three successors that run 0.3.0 serve as *stopwatches* in each poll.

I first meant each write to wait for a poll. It is enough that each *reading* does: a deadline that is reckoned from a reading is safe against any later pause, and the poll counts the earlier ones.
So the reading is held at the door, and the write path is unchanged. Only a write to an owner that has not been written to for 3 to 6 s waits, for one more round trip. A silent witness holds it up for one timeout.

A promise with no time makes the new owner hold writes until a poll. Its own readings now include the time that it missed, for entry nodes of 0.3.0.

In the simulator, the stand-ins for 0.3.0 at first kept polling one another. Each counted the others' missed time as its own, and their clocks ran away. They now keep no ring time, and are sent no date.
A story then showed that a thawed member usually begins a new run, which takes over its requests and had lost its stopwatches. They are now handed on with the ring's time.

In qemu, a gateway was paused for 30 s with eight puts waiting. All eight were refused, beside three members of 0.3.0 and beside three of this release, with earlier writes and without (one run each).

## Before the clock is set

A node that starts, is paused and then meets its ring sees just what a node with a slow wall clock sees. Counting the first correction as missed time would mend that for wall clocks that are right, and miss one that is ahead.
So a node takes no write until its clock is set, and for 0.25 s more, in which the ports read what has waited. It is not ready until then, and its ports' clock then leaps, which voids earlier fences.
A node with no peers sets its clock at once, so a new ring's nodes take the founder's time in one round trip. After a whole ring's restart, writes wait for 2 s of agreement.

## What can't be mended

| pause | the world that looks the same |
| --- | --- |
| No two hosts that the node reaches ran through it | With none, there was no pause. With one, that host's clock leapt. It can leap again at any moment, so a rule that always believes it lets one clock refuse every write, and any other rule misses some pause. No quorum ran, so nothing was saved or read during it. |
| The owner is paused, and begins the write under its old ballot before it hears a host that ran | The pause fell just after the owner's last look at its clock. No check removes that moment. If another member ordered a write meanwhile, the old ballot gets no quorum. |
| The paused entry node runs 0.3.0 | It reckons a new deadline from a new reading, and sends the bytes of a new write. |

One case is narrower than it was and not gone. A write to an owner of 0.3.0 rests on the entry node's poll alone. If every host in that poll but one was paused or restarted with it, the pause is unseen, though others ran.
That owner checks no date, so only a reading of its clock from before the pause would do. No node can hold one of every owner that it may ever write to.

## An attempt to refute the last case

An independent review, by reading alone. **It fell, and is mended.**

The argument shows that a node needs an earlier reading from hosts that ran. It does not show that three successors are all that it can hold. In a ring of twelve hosts, pause the entry node with those three:
eight ran, they can save a newer value, and the late write undoes it. Eleven readings would have shown the pause, at a few packets a second.

Nor does a large ring force it. A write can be dated by a reading that was taken before the write arrived, and any other can be refused, as before the clock is set.
That would fail first writes to strangers, so it is a price and no proof.

## The fix

A node keeps a stopwatch on every node of 0.3.0 in its table, and finds up to 256 more in each poll. The poll that releases a reading also asks the key's members.
A write goes to an owner of 0.3.0 only if most of them *vouch* for it. Any majority has a member of the quorum that saved a newer value, and that member ran.

| choice | why |
| --- | --- |
| A stopwatch vouches only for writes whose whole life it has seen | To ask the members is not enough. If they restarted during the pause, their new stopwatches show nothing, and the story lands its late write. |
| One that is found over 0.5 s off begins again | One host ahead does not move the ring's clock. Its stopwatch was then put right, and the next poll would have cleared the write. |
| No limit of a few hundred, which the review proposed | A gateway of a larger mixed ring would refuse most writes for as long as the upgrade lasts. |
| The clock is set only after a poll that starts no stopwatch | Otherwise a node that has just been upgraded refuses its first writes. Beyond the first 256 old nodes it still can, until it has found them all, at about 1,000 a second. |

**A wrong guess.** The core did not know when a write had arrived, so I took it to be a whole `--deadline` before its date, and thought two new members within 8 s rare.
An independent test had four nodes of 0.3.0 join, or restart in turn, and a gateway refused 192 to 258 of 1,000 Redis writes. The driver now passes on the ports' own date, and a newcomer's stopwatch starts within 0.25 s.

**Cost.** A write that is in hand while most of its members of 0.3.0 restart is refused, once its time is up. The core gains about 150 lines.

**Fences.** A proxy can hold a fenced write through the pause, so its time begins with the reading behind its fence, which the fence does not name. To assume the oldest likely reading is no proof, and refuses imports for 14 s.
So when a stopwatch begins, the port's clock leaps a day. A fence then shows which leap it followed, and keeps its time. A ring with no node of 0.3.0 has no such leaps. Only the port's half has a test, `a_fence_keeps_its_time_and_shows_*`.

**Test.** `a_node_that_thaws_with_its_successors_undoes_no_write_at_an_owner_of_0_3_0` fails on the earlier code, and without the clause `members-vouch-for-a-reading`. The model checker has no clocks, so it was not used.

**First writes after a restart.** The three `upgrade` scenarios then refused 4 to 11 writes each, all within 0.4 s of their entry node's start. A member that restarts has no successor for a moment, so it set its clock as a lone node does,
and took writes that were older than its stopwatches. A wait of 0.25 s only made that rarer, and was [replaced](../decisions/first-writes-after-a-restart.md).
