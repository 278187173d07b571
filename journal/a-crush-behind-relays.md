# A ring of hidden nodes on slow lines may not recover from a crush

**Found by** the simulator. This is open, and is now the largest group of failing seeds.

Seeds 1,000 to 9,000 ran at `cdd74738`, with debug assertions. No history was wrong, and 16 failed. They replay only there.

| seeds | failure | outcome |
| --- | --- | --- |
| 1576, 1947, 3447, 3838, 4972, 5651 | Overloaded, unavailable or unknown, after a crush, with most nodes hidden | Open |
| 3450, 3543, 4643 | `cannot_tell` just after a recovery | [The judge was wrong](a-judge-that-forgot-recoveries.md) |
| 8066 | `cannot_tell` in a storm of joins and leaves | By its trace, [notes that left with their members](notes-left-with-their-members.md) |
| 7385, 8068, 8512 | A range was not in its best place | [Mended in part](the-upload-cap-counted-too-much.md) |
| 3947, 5508 | A write began after its deadline | The judge was wrong. An heir began each put within 2 s, and a copy of its first attempt reached the former owner late. [That is mended](one-rule-for-late-writes.md#two-seeds-that-were-the-judges-fault). |
| 4384 | Wrong neighbours, with hidden nodes | Not traced |

**How it shows.** Three open nodes relay for up to 13 hidden ones, each with a quarter of a line that may be 0.5 Mbit/s. That is about 100 datagrams a second.
In three of the six seeds the relays still shed 250 to 1,500 messages a second, 15 s after the excess had gone. Reads are retried, and also sent by detours that pass the same relays twice. In the other three the relays shed next to nothing, and the cause is not known.

**What was tried.** Each row is `campaign --seeds 0..150 --calm --hidden 1`, in a build that crushes every seed that can be.

| change | failures |
| --- | --- |
| None | 12 |
| No detour through a hidden node, and none begun from a full line | 6 |
| The mends to the upload cap, and other changes of that day | 7 |
| Those, and no detour through a hidden node for requests or lookups | 7 |
| Those, and none begun from a full line | 6 |

The rules for detours showed no gain beside the others, so they were not kept. Of the first 12 seeds, 5 still failed when relays gave half of their line, and 3 failed with no excess at all.
So in some the usual load may be more than the relays can carry. The simulator's load and judge are unchanged.

**To try next.** Nodes hear that a relay is busy, but only change relays for it. Admission and retries could slow down too. By reading, a relay's own gauge also leaves out what it forwards.

**Test.** Since 5c2d6d20, seed 145 shows it: in a ring of hidden nodes, an owner still puts writes off over 20 s after a crush began. The first 300 seeds excuse just that failure. Whether that commit's stricter count of the uplink plays a part was not traced. The seed passed for a while, and its excuse was dropped. A later change brought the failure back, and the excuse with it. `known_issue_a_ring_behind_relays_stays_overloaded_after_a_crush` crushes rings of hidden nodes until one shows it.
In seed 145, the owner that puts writes off is one of three relays. It still sends about 150 packets a second of its own, and nine ranges are still moving.

Seeds 200,000 to 203,000 ran at e920cad5, and four failed. 201168 and 202464 were overloaded after a crush, with hidden nodes. The others were [news of a break](a-break-dated-by-the-broken-clock.md) and [the simulator's own fault](the-simulator-took-a-stale-try-for-new.md).

## Also open: a run ends for nothing

In one seed, an owner ended its run as if it had been restored from a snapshot. It had ordered one part of a span under a roster, and `Logbooks::tidy` had, by reading, dropped that ballot's logbook once the part moved on.
The same roster was then installed for another part, and it took the same ballot with an empty logbook. A member still named a point of the old one. That costs a restart and no data. Keeping a closed logbook's head should mend it.
