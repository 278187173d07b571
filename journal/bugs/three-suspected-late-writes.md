# Three suspected late writes, of which two were real

[An earlier entry](../decisions/strangers-are-refused.md#what-is-left) left two by reading, and [another](a-newcomer-was-ready-too-soon.md) a third. Each now has a story in `ring_clock`.

## A wiped member vouched for a time that nobody kept

It held no range as it took up a lagging time, so it was proven at once. Members that restarted then counted it, though the write that it had saved was gone.

Earlier stagings showed nothing, and so did my first five. A pause of over 6 s cost the laggards their seats, so nobody asked them. Three or five copies have no quorum beside a wiped member and a restart.
It takes seven copies and a deadline of 3 s.

| option | verdict |
| --- | --- |
| A member vouches only for ranges that it holds | A node that returns with a stale roster would break the time, as former members would decline. |
| A node that has had another disk never vouches | That mark stays for ever, and an old disk has none. |
| **The question names the seated runs, and the answer says if the disk has lost one** | Chosen. It is the test that makes a member blank. 0.4.1 skips the field and is believed, so it needs no switch. |

## An entry node was paused as the rest woke

It had run on, so it was ahead by their pause, which hid as much of its own. Of 176 stagings, 13 undid a newer write, with first pauses of 4 to 12 s.
A cut's charge missed them: it begins only when members are unlisted, and ends as they are listed, before the clocks have met.

A write now loses the time for which no peer had agreed with its node's clock, if it had asked in vain for over 4 s, or the clock has since stepped forward. The two stories have 112 such stagings, and none begins late.

| wrong turn | what showed it |
| --- | --- |
| To count a poll as agreement when it ends | A question that waited out the members' pause has so wide an answer that any lead fits. It counts from when it was asked. |
| To count only polls | A gateway whose polls were all lost refused writes, and so never heard from their orderer. Any answer or postmark in time counts, and a refused write asks. |
| To count any 8 s with no agreement | A process that had only been stopped refused its first write. Its questions must have gone unanswered. |
| To void all writes in hand at a step | Not built. A cut-off node with one copy must still write its own keys. |
| To charge every write its unchecked time | Not built. It is up to 4 s at an idle gateway, and would refuse short deadlines and fences in a calm ring. |

What is left is two equal pauses that the entry node had no time to notice. Every node then sees just what it would have with neither. Only the last option would cover that, and only among hosts that were asked.
Pauses of under 8 s make a write late only if something else holds it up too. The promises' limits say so.

## A first setting that lags

No write began late, with answers 0.9 s and 3 s on their way, in 48 stagings. The clock does lag by the delay, and is vouched for. But each answer was given after the restart, and the clock lands at or past it.
So all that the member saved before is in its past, which is all that vouching claims. Afterwards it is as a member that was paused for the delay: postmarks, dates and promises tell it the time.
The model has just that order of events, as `TakeUp`, `Prove` and a `Wait` without the member.

## Besides

- A write could wait out its deadline beside a sound orderer, as a seed showed. Its date had to name an epoch, its node had no route, and members send none to a node that has guessed the orderer. It now asks as if it had not.
  That fits the `unavailable` after 9.7 s in `test_a_fence_is_void_*`, whose member had restarted. A write with no time left also no longer waits for an orderer before it is refused.
- A run that follows lost time is ready only once it may read.
- The model of lateness took 15 minutes in CI. It now treats the members as alike, and drops worlds that can no longer become late: 8.7 million states, and about five processor-minutes. It lets any member be the one that is paused first, so it checks a little more.

### Two equal pauses, again

A second reader noted that the Redis port's deadline of 4 s is shorter than the 8 s that this left, and proposed to ask the time before dating a write after a quiet spell.
That can't work: after two equal pauses the answer agrees. The only evidence is the time without agreement before the write arrived.

So that evidence now counts sooner. A question must have gone unanswered for 2 s, not 4, which still allows for one lost question and the poll of five hosts after it. A gateway asks every 2 s, not 4. Calm writes lose nothing.
`two_equal_pauses_just_past_a_short_deadline_begin_no_write_late` stages pauses of 4.3 to 7 s under a deadline of 4 s. What is left is a pause under 4 s, which can only add to a write's other waits, and an entry node whose process was stopped. [A later rule](../decisions/a-write-loses-its-unchecked-time.md) charges every write.

## A leave outran the news of a storm

In one seed six nodes joined a ring of three as a member left. A range waits 4 s before it moves onto newcomers, so that entry nodes have heard of them, but one with a leaver did not count as sound.
It moved within 0.1 s, and a newcomer refused a write to strangers. A leaver serves until it has left, so its ranges now wait too.
