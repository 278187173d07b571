# First writes after a restart

## The problem

`upgrade-three-copies` failed now and then: in 1 of 9 runs, a write was refused at its deadline. It had come 0.26 s after its entry node's start.

A member that restarts has no successor for a moment, so it set its clock as a lone node does. [A patch](../bugs/pauses-that-the-ring-clock-missed.md#the-fix) put its first write off until 0.25 s after its latest stopwatch had started.
But the first poll knows only a few peers, and the second also comes 0.25 s later. Whenever the timer won, the other stopwatches were younger than the first writes, and could never vouch for them.

The lone branch was also unsafe, in any ring. The member took its wall clock for the ring's. If that was ahead, a pause before its first poll only made the later step back smaller.
A story then began a late write, which undid a newer one. No seed had shown it, though the design page said that a starting node asks its peers.

## Options

| option | verdict |
| --- | --- |
| Put the first write off for as long as a question is open, up to 2 s | Built earlier, and never merged. It still races the table, and leaves the late write. |
| Hold early writes until the stopwatches run | A later stopwatch says nothing of an earlier pause. |
| Keep the wall clock's time, and void the writes in hand if the first poll moves it | No restart would be slower. But it misses a pause that is as long as the clock's lead. |
| Save the offset between the two clocks | A new format, and a wall clock can step while the node is down. |
| **Wait for the facts: a peer's time, a whole table, and a stopwatch on each node of 0.3.0** | Chosen |

## The fix

*Set* used to mean two things. Now a set clock tells the time, and an *open* one dates writes. They had to part because an owner holds writes until its clock is set, which must be quick, while a table can take seconds.

| choice | why |
| --- | --- |
| An unset member asks its fellows, waits one timeout, and sets its clock if half have answered | The first node to be upgraded finds no set clock. The usual 2 s of agreement would take most of a Redis write's time. |
| The clock opens after 10 s whatever is missing | One node that is listed and can't be reached must not keep another out for good. |
| A stopwatch whose first reading took over 0.25 s is started again before the clock opens | Otherwise a later reading could find it off, and it would refuse the write that asked. This is by reasoning; no run showed it. |
| A member that has met nobody for 5 s says that it is ready | Under 0.3.0 a script could start a stopped ring one ready node after another. The ports' clock leaps only once writes are taken. |
| A new run takes over requests only from one that could date them | They may have waited through the pause that ended it. |

A restarted member is now ready after a poll and 0.25 s, where it was at once. In a mixed ring it usually takes a second poll.
The patch is gone, with three special cases for unset clocks among the stopwatches. The core gains about 90 lines.

## A wait that counted twice

`internet-upgrade` then passed 8 of 8 runs, four at a time on four cores, and failed 12 of 12 at six at a time. Those cores had no idle time, and some requests failed before any node was upgraded.
I nearly put it all down to that. But several refusals came through nodes that had just restarted, so I logged every poll.

My guess was that a poll waits for one silent witness again at each of its stages. It does, but only 24 of 13,755 polls took over 1.1 s, and a change made no difference to a simulated muted member. I dropped it.

The log showed owners of 0.3.0 refusing writes that had half of their time left. A held reading was dated by its release, so the write lost the poll's time once by waiting and once more in its deadline.
A reading is now carried on from when it came. Six at a time was not run again, so only a story shows what that gains.

With both changes, `upgrade` and `upgrade-three-copies` passed 15 of 15 runs each, and `internet-upgrade` 8 of 8. The seven other scenarios with 0.3.0 passed 15 of 15 each with the first change alone.
All were run with `--short`, four or five at a time on four cores.

## Repeated nonces

A node that is put back with its memory and clocks drew the same nonces for its polls. A story delays the answers to a forgotten poll. They bear the old time out, the members seem to vouch, and a late write lands at an owner of 0.3.0.
The nonce now takes in the driver's noise, as [serials do](serials-leap-at-each-request.md).

So do the nonces of inquiries by pulse, which came from the driver's clock. There a repeat also needed the same microsecond, and I wrote no story. The inquiry after a leap already used the wall clock.

## What is left

Two hosts that restart behind a cut set a time of their own. They must, since they may be a quorum, and the rest may be gone for good. If that time is ahead and both are paused, nobody on their side shows the pause.
After the cut their dates look like those of one wild clock, whose writes an owner takes by a reading. To refuse those would narrow it, but not for a pause as long as the lead. It has a known issue's test.

None of these was built.

| option | what it leaves |
| --- | --- |
| No clock opens until a quorum of one of its node's ranges has answered | The story itself: two neighbours are a quorum of three copies. |
| The same for every one of its ranges | After a power cut from which some hosts never return, ranges with a quorum would take no write. |
| Save the offset from the wall clock | Wall clocks that step during the restart, and a side that gains time during a long cut |
| A clock that sets itself starts far behind | Both sides may have restarted, and then the first to start is ahead. |
| Each time that is set anew has a name, which dates carry. Where two names meet, both sides take a third, and void the writes in hand. | Only a side that gains time, as far as I can see. But it needs a new field, and after a whole ring's restart hundreds of names must merge, while each merger refuses writes. |

So this is a bug, and not a limit.
