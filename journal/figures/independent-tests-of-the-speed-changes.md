# Independent tests of the speed changes

Two tests ran stock processes, on a crowded machine, from e3a77a0f to d5713c51.

## What held

| what | count |
| --- | --- |
| Loads at 3, 5 and 7 copies, with upgrades | 11 runs, 416,000 tries, 273 faults, no wrong answer |
| Loads through gateways' lanes | 6 runs, 296,000 tries, 132 faults, no wrong answer |
| Gets from a gateway that knew of a recovery, and reached only old members | 10,914, all refused |
| A flooded gateway, paused, stopped and revoked | 6,111 requests, none wrong |
| Leaves under faults | 32 |
| `erase --archive` over damage | 400 |
| Values near the limits | 9,120 read back |

Up to 98 keys a run passed only the checker's rules. Five of the 17 loads failed on availability, and had no control.

## Finds

| find | state |
| --- | --- |
| [A waiting answer was unchecked](../bugs/an-answer-waited-unchecked.md) | Fixed, 3c208050 |
| So was a long HTTP reply | Fixed, 5536f345. Short replies stay open. |
| [A leaver took last copies](../bugs/a-leaver-took-a-far-ranges-last-copy.md) | Fixed, afed22f8 |
| [A stale cache beat a newer member](../bugs/a-stale-cache-beat-a-newer-member.md) | Fixed, d5713c51 |
| [An upgraded smaller side recovered](../decisions/only-the-larger-side-recovers.md) | Narrowed, dcb53297. One with most keys' quorums may pass. |
| [One slow member failed long gets](../bugs/one-slow-member-failed-long-gets.md) | Fixed, 9c33398d |
| [So did two](../bugs/two-slow-members-passed-for-a-full-line.md) | Fixed, 648c5ac7 and 8fcc866f |
| A lone holder always said to try again | Fixed, 648c5ac7 |
| [A fast clock stalled long puts](../bugs/a-fast-clock-passed-for-a-queue.md) | Fixed, 62e55c24. A slow one hides queues. |
| [A long `SET` is sent twice](../bugs/a-long-set-is-sent-twice.md) | **Open** |

## Not tried

The ticks of d5713c51; a cut's pacing; unchecked mandates; gateways and dismissals behind a NAT; over 64 gateways; damage in indexed archives; a member put back with its memory under lanes. Hubs and hot keys were not confirmed in use.

## Leads

- Snapshots lost four acknowledged puts once the hallmark's member had been away 20 s, within the stated limit. No copy was seen set aside.
- Four long gets at once on 14 to 18 Mbit/s lost 3 to 5 of 12, against 0 to 2 before. Perhaps noise.
- Beside members on 5 Mbit/s, one slow member failed a third of long gets, as in 0.5.0.
- With one clock 8% slow, 21 of 36 long sets were refused. Beside a far too fast one, refusals took 6 to 9 s.
- `erase` took 11 s after a leave, perhaps for each 256 keys.

By reading:

- `ring` omits a lost node of 0.5.0 that stopped while full.
- Attempts at a future-dated recovery share `epoch_min`, so a missed cache may count as heeded.
- A widest far claim that can't move blocks others' steering.
- A gateway cut off with a revoked node keeps its cache.

## A short third test, at e030977b

It took ten minutes, and found nothing new. Two recorded loads, through open lanes and of long values, had 62,000 tries, 33 faults and no wrong answer. A flooded gateway kept all 294,577 sets that it acknowledged, and none of the 28,423 that it refused.

- Two known issues showed. In a ring of 0.5.0, `recover` ran on five cut-off nodes of 16 that had most keys, and 140 acknowledged puts were lost. Replies of 60 kB came altered after a flip in memory.
- Seven tries of long puts failed over 15 s after the last fault. Its control gave no verdict, so a regression is not ruled out.
- It only read the gauge under drifting clocks, and the questions to unlisted and to swamped nodes.
