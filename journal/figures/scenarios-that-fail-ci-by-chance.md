# Scenarios that fail CI by chance

`internet-rolling-restart` has [an entry of its own](../bugs/a-write-met-stop-after-stop.md).

Release builds of `7c793066`, without and with [the mend on relays](../decisions/no-relay-to-a-node-that-answers.md). The rings had 8 to 12 cores, shared only with work at idle priority.

## Starvation

With a load average of 300 to 580 on 32 cores, 20 of the short suite's 79 scenarios failed, and `internet-orderers-replaced` failed six runs of six. Loading 2,000 keys took up to 24 s. No answer was wrong.
The same program then passed all 79 on cores of its own, one within its known issue's excuse. So look at the time between "every range in its place" and "start traffic" in a report before reading the rest.

## Counts

Short runs. A ring has 30 s to heal.

| scenario | runs | failed | how near a limit |
| --- | --- | --- | --- |
| `internet-ages` | 4 | **1** | One get was refused. See below. |
| `internet-orderers-replaced`, before the mend | 6 | 0 | Healed in 6.5 to 20.8 s. One run needed its excuse, for 4 requests of the 865 allowed. |
| The same, after it | 6 | 0 | 7.3 to 17.8 s. One run, for 1 request. |
| `internet-disk-altered`, on later builds too | 23 | **3** | 3, 6 and 63 requests were refused. See below. |
| `internet-join-storm` | 2 | 0 | 18.1 s |
| `internet-owner-paused` | 2 | 0 | 14.3 s |
| `internet-erase`, `internet-import` | 2 each | 0 | 6.7 s |
| `disk-old-beside-blank` | 9 | 0 | 4.1 s |
| `upgrade-revocations` | 9 | 0 | 5.2 s |
| Each of the other 70 | 1 | 0 | 11.3 s. `internet-cut-half` needed its excuse, for 3 requests. |

These are too few runs to call any scenario safe: twelve passes leave room for one failure in five.

## `internet-disk-altered`

**It failed about one run in eight,** until [a restarted orderer left its turn to its heir](../decisions/a-restarted-orderer-goes-last.md). It then passed 21 short runs of 21, with its disks in memory, where `dd6c6bf5` passed 11 of 12 on a disk.
Five of the 21 took 14 to 18 s to heal, of the 30 allowed, and none of the 12 took over 12 s. With that mend, `internet-ages` and `disk-old-beside-blank` passed 4 runs of 4 each, and `internet-orderers-replaced` 3 of 3, one by its excuse.

Before the mend, it passed 4 runs of 4 on the builds above, and 6 of 7 at `20fb1b70`, where the failure was in CI. No answer was wrong.

All three failures came within 7 s of the first restart. The busiest orderer is back after 0.1 s with all of its 1,700 to 2,000 rows altered, and takes its range again ahead of its heir.
The logs then show writes to it taking 1 to 2.7 s. By reading, it must fetch and mend every row while it orders, on a line of 10 Mbit/s.

| run | what was refused |
| --- | --- |
| In CI | Six Redis writes. Five were refused as overload, with over 2 of their 4 s left. |
| The second | Three Redis writes, after 3 s. The orderer had just called itself slow. |
| The third | 63 requests. The eight that the report shows all came through one other node, and most were refused at once. Not traced. |

An entry node gives up when a wait would leave under two timeouts, and the queue has lengthened those. Letting its last try need only one was built. The second and third failures were among that build's 12 runs, so it was not kept.

## `internet-ages`

A get that allowed 600 s was refused as overload after 2 of its 10 s, 1.4 s after a cut had healed. By reading: its first two members were late, and its plain get was refused by a full line of requests.
The copies then get one round of questions, but a full uplink sends none, and the refusal stood all the same. Such a round now counts only if it is the third.
A unit test holds that rule, and the scenario has since passed 5 runs of 5. No story stages the race, so that this was the cause is likely but not shown.

## `internet-orderers-replaced`

Its busy key keeps the orderer's 10 Mbit/s line about half full, and a takeover fills it. It once failed two full runs of CI in three: the orderer's line flooded, it called itself slow, and so did each stand-in.
Comparing builds, 36 runs in all, showed none to be worse, and the guess that an excuse for slow disks did it was wrong. [The gauge was at fault](../decisions/a-flood-is-no-slow-line.md), and then the relays.

The nearer limit is now the time to heal. In the simulator's twin of the scenario, a new orderer's first digest differs at most members. Each then pulls, and is compared again in ever smaller parts, a round trip at a step.
A restart of 50 ms so takes 8 to 10 s to settle. By reading, a busy key's digest can't match while its writes are held to be combined, or go by way of another member. That is not mended.

## `disk-old-beside-blank`

Once, on a crowded machine, the right disk was taken for old after the wrong one had run. That looks like the known issue of an old disk beside a laggard, and has no mend.
It did not show in the 9 runs above, nor in 6 starved ones. One of those failed, by refusals for overload.

## A node that returns, in test_erasing.py

Once, in CI at `e030977b`, the values that had been deleted while a node was away stayed in its folder for all 180 s. That run's logs were gone, so **the cause is inferred.**
The test stops a node, adds four, and starts the first again. A new node could draw the stopped one's ports, in 1.6% of CI's runs by calculation, and the first would then never start.

Three of 24 runs that shared one range of ports stuck in just that way, on three builds, and their logs said that a port was in use. Of 48 runs in network namespaces of their own, all passed, in 77 to 109 s.
A lab now gives no node the ports of an earlier one. The test's steps, limits and assertions are unchanged.

## `website-stops`

**This is [mended](../bugs/a-node-was-ready-before-it-had-caught-up.md).** At `a81144f0`, on a quiet machine, one write through the gateway was refused at once as overdue. That was 230 ms after its cut was mended, and 20 ms after it had said that it was ready.
Then four runs each of `e030977b` and `e3a77a0f` had one such failure, on the older. It had passed in the two runs of CI before.

My guess was that the gateway is ready before it has listed the key's members or heard their time, so the write [loses the cut's time](../bugs/a-node-was-asked-the-time-a-second-late.md). That is true of a member, and a gateway had another cause.

## A ring that did not heal after a snapshot

**This is open, and can fail CI.** At `1a58ba3f`, in test_snapshots.py, `check` did not pass after the second round with three copies, nor in the two later tests of that ring, each of which waited 90 s. The run's logs were gone.
The same program then passed 480 such rounds, many side by side, and `e030977b` passed 96. So it is rare, and may be old or new. The test now reports what `check` said.

## nat.sh

It failed about one run in five, until [a node kept to its new flows](../bugs/a-stale-flow-displaced-a-new-one.md). Side by side, nat.sh, addresses.sh and routers.sh then passed 12 runs of 12 each, and relays.sh 8 of 8.

## Mended earlier

| scenario | cause | mend |
| --- | --- | --- |
| `internet-disk-altered` | Two Redis writes were refused when their orderer came back empty, and its heir took 2.7 s. `Misgiving::rank` gave the emptied orderer a turn that it did not use. | A blank member takes no turn. In eight simulated seeds with round trips of 80 ms, such a put took 789 to 834 ms, and now takes 521 to 567. |
| `clocks` | A newcomer's invitation was called expired by the first peers to answer, whose clocks were ten years ahead. | It is refused only if two find it expired, and none that answers within 2 s says otherwise. |

## The known issues, at full size

One run each, with the mend. All answers were right, and all rings healed in time.

| scenario | requests that broke promise 9 |
| --- | --- |
| `internet-orderers-replaced` | 125 of 102,886 |
| `internet-bare-quorum` | 13 of 15,813; 7.4% failed or took over 1 s, where it allows 2% |
| `internet-cut-half`, `internet-handoff-narrow`, `internet-retries-narrow`, `line-throttled`, `line-throttled-three` | None |

All keep their excuses. `internet-cut-half` needed its own in the short run, and two passes don't show that the others are far from failing.

## The full suite

It has since [run to its end](cases-and-upgrades-of-0.5.0.md#the-whole-fault-suite).
