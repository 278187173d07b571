# Writes are refused as a cut heals

**Problem.** `internet-cut-half` broke promise 9: three writes were refused just after the cut was mended, through nodes that had their quorum all along.
It fails in most runs of the short form, and with 0.3.0's program too. No run gave a wrong answer or lost a write.

| failed runs, on a busy machine | e8ec1fc | 0.3.0 |
| --- | --- | --- |
| One ring on three cores | 4 of 6, by 1 to 13 requests of about 10,000 | 5 of 6, by 1 to 39 |
| Nine rings on twelve cores | 8 of 9, by 8 to 47 | 7 of 8, by 1 to 96 |

The crowded runs failed gets too, and requests during the cut. Those were not traced. One of 0.3.0's also missed promise 8's time.

**Cause.** A build that logged each deferral, expiry and refusal showed three things, in the seconds after the cut.

- Timeouts are 1.2 to 2 s, on paths of at most 320 ms. The replies to requests that were first sent during the cut add to them, as `Links::note_reply` counts them as round trips.
- Owners with overdue writes are stalled (`Proposals::is_stalled`), and put new ones off for 100 ms. The entry node gives up if that wait and two timeouts reach the deadline.
  With the Redis port's 4 s, one write was refused after 104 ms. Most of the traced refusals were of this kind. Why the owners' writes are overdue was not traced.
- Dates carry an error of 600 to 700 ms, which an owner takes off a write's time. One with 2.8 s left was called late three times, and then was.

**Wrong guesses.** That the two sides' ring clocks had parted: 0.3.0 has none, and fails as often. That the uplinks were full: the owners had no queue.
That the entry nodes still took themselves for cut off: only those of a large ring ever do.

**Tried.** Counting no reply that is later than both its timeout and 500 ms. The timeouts that were looked at fell to 0.4 to 1 s, but all 7 runs that reached the cut still failed:
owners stayed stalled through up to five deferrals, now at the cut's start too. So the stall is the next thing to trace. It covers all of an owner's ranges, so one that has lost its quorum may hold up the rest.
An eighth run missed promise 8's time before its preload, as a range had no holder for 21 s. The judge then called the 2,000 keys that were never written not linearizable.
One run without that change began alike, for 26 s. So this is a second bug, which was not traced.

**The other eight** `internet-` scenarios of the short suite passed 18 of 19 runs, on three cores each. `internet-disk-wiped` had two writes refused a second after a kill.
That looks alike, but was not traced: 20 more runs, five of them of 0.3.0, did not show it.

**Decision.** It is an open bug. Every retry and failover goes by these timeouts, and the early refusal is what keeps an overload's writes from ending unknown,
so a change to either needs the campaigns on slow lines and floods. The scenario's script, load and judge are unchanged. It moves from the short suite to
`--known-issues`, which still demands right answers and healing in time. One line of code changed.

## The range with no holder was the judge's mistake

`internet-marathon-rough` then failed with the same words. Its statuses showed the range across zero as two settled pieces, each on the owner and six of the next hosts, which differed in one member
while a piece awaited its better place. The judge looked for copies with the whole range's bounds, and found none. Every other long wait of that kind was for the range across zero too.

Promise 8 holds for each key there, and the simulator's judge and `check` have always allowed it. Across an internet the fault judge now asks the same of each piece, and that the pieces tile the range. On loopback it is unchanged.

## One range's stall held up the rest

The guess above was right. A story in the simulator has the same ring, cut and Redis deadline (`a_range_with_no_quorum_holds_up_no_other`). An owner's writes to a range whose quorum was
cut off stayed overdue until it gave that range up, and meanwhile it put off the writes to all its others. With a central orderer, more owners have several ranges.
A stall is now judged for each roster and ballot.

| | one stall for the owner | one for each claim |
| --- | --- | --- |
| Seeds in which a request failed that had its quorum in reach | 10 of 16 | 0 of 48 |
| Such requests that failed in the cut's first 4 s, worst seed | 24% | 0 |
| Real runs of `internet-cut-half` that failed, on a busy machine | 1 of 2, by 9 requests; most, above | 2 of 8, by 1 and 2 |

The simulator shows no failure at the healing, either way. A build that logged each deferral traced both real ones:

- As the cut began, a claim stalled for 0.6 s or more though it kept its quorum. The entry node doubled its wait at each refusal, and its fourth, of 0.85 s, ended too near the deadline.
- Two seconds after the healing, an owner's line had a queue of 200 ms, and its refusal took 0.6 s to arrive. The entry node's timeouts were 1.1 to 1.6 s, so it gave up with 3 s left.

Both rules keep a flood's writes from ending unknown, so I left them, and the scenario stays a known issue.

## A shorter last wait was built, and not kept

The first wait that would leave under two timeouts was cut to half of the spare time, for one more try. One program ran both ways, by a switch that also covered [the search of absent nodes](a-gateway-loses-the-far-side-of-a-cut.md).

| short runs that passed | with it | without |
| --- | --- | --- |
| `internet-cut-half` | 6 of 6 | 2 of 6, beside another ring |
| `overload-network` | 1 of 3: a range settled late, and 8 rosters changed | 2 of 2 |

The machine was busy, and unevenly, so neither row proves much. But a flood's writes each get a further try, so the harm is plausible. It wants a quiet machine, and then perhaps a last try only while few writes are open.
The program also lacked [the mends for refusals as overdue](two-rules-refuse-writes-as-a-cut-heals.md).

## One last try, at a node with few requests

That shorter wait is now built for entry nodes with at most 32 requests at owners, so a flood's writes get no further try. `a_write_that_is_put_off_has_one_last_try_*` fails without it.
It costs a refused write up to a second more.

| short runs that passed, on a busy machine | 0.4.0 | 96663eed | with it, and debug assertions |
| --- | --- | --- | --- |
| `overload-network` | | | 2 of 2 |
| `internet-cut-half` | | 1 of 2; 63 requests failed | 1 of 2; 22 failed |
| `internet-orderers-replaced`, `internet-handoff-narrow` | | | 1 of 1 each |
| `internet-retries-narrow` | 2 of 2, healing in 5 and 8 s | 2 of 2, in 10 and 18 s | |

So `internet-cut-half` stays a known issue, and these runs are too few to show a gain, or to unmark the others.
In the run with 63, nearly all the slow writes that were logged waited for one owner, for seconds. Both failed runs also had requests refused at once, which no last try reaches. Neither was traced further.

## Timeouts say nothing of a later try

Two things kept that last try from happening. A cut leaves a few dozen requests waiting at each node, which passed for a flood. And the try needed two timeouts to be left, which the queues at the healing had lengthened to a second or more.
So Redis writes were refused after 0.5 to 2 s of their 4. A flood now begins at 128 requests. Below that, a write reckons by round trips with no queue, since the orderer takes it only once its queue has gone.

| short runs, with their disks in memory | dd6c6bf5 | with it |
| --- | --- | --- |
| `internet-cut-half`, with no request refused | 2 of 8; the rest refused 1 to 59 | 11 of 12; the other refused 12. Then, at `e7ec634e`, **5 of 10**; the rest refused 1 to 19. |
| `overload-network` | | 3 of 3 |

The second build also has [a restarted orderer go last](../decisions/a-restarted-orderer-goes-last.md), but no node restarts in these scenarios. A simulated twin refused 4 writes in 32 seeds before, and none after.

The queues have a cause of their own. In the twin, every line is full for the first second after the healing, and over half of that is relayed copies and rosters, for the requests that had been waiting.
Thinning out the relays to a node that none has reached was built (`104931b7`), and not kept: 24 seeds had 480 requests over 1 s without it, and 469 with it.

**It stays a known issue.** What is left is of another kind: writes that waited their whole 3 s, and entry nodes whose own lines of requests were full, within 8 s of the healing. The twin shows neither, and they were not traced.
