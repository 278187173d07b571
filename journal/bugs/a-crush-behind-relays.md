# A ring of hidden nodes on slow lines may not recover from a crush

**Found by** the simulator. This is open, and is now the largest group of failing seeds.

Seeds 1,000 to 9,000 ran at `cdd74738`, with debug assertions. No history was wrong, and 16 failed. They replay only there.

| seeds | failure | outcome |
| --- | --- | --- |
| 1576, 1947, 3447, 3838, 4972, 5651 | Overloaded, unavailable or unknown, after a crush, with most nodes hidden | Open |
| 3450, 3543, 4643 | `cannot_tell` just after a recovery | [The judge was wrong](a-judge-that-forgot-recoveries.md) |
| 8066 | `cannot_tell` in a storm of joins and leaves | By its trace, [notes that left with their members](notes-left-with-their-members.md) |
| 7385, 8068, 8512 | A range was not in its best place | [Mended in part](the-upload-cap-counted-too-much.md) |
| 3947, 5508 | A write began after its deadline | The judge was wrong. An heir began each put within 2 s, and a copy of its first attempt reached the former owner late. [That is mended](../decisions/one-rule-for-late-writes.md#two-seeds-that-were-the-judges-fault). |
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

## A second attempt

Traces of some 25 failing or slow crushes, with each node's bytes by kind, showed five things that feed each other.

| what | detail |
| --- | --- |
| The excess outlives the crush | Its requests are retried until their deadlines, 10 s of the 15. By reading, every range seems stuck, so they pass the window by the rooms for stuck ranges. |
| Detours | They are up to a third of all messages. |
| Elections | Lost beats start them on many ranges at once. Each probe carries a roster, and each rival surveys and fetches. A node that may send 32 KB/s then offers 20 to 60 KB/s of ballots, and puts writes off. This also happens where relays shed next to nothing. |
| The relays' quarter | A relay on 0.5 Mbit/s passes 15 KB/s once it has measured its line, and is offered 40 to 100. When it forgets that limit it forwards 100 KB/s, and overflows the line, as its gauge counts only its own messages. |
| False limits | Pings that relays drop hold hidden nodes with 50 Mbit/s to the least rate. |

So nodes were given a *jam*: 10 s or more of thrift, in rings with hidden nodes. Each row is `campaign --seeds 0..250 --calm --hidden 1 --margin 3`, in a build that crushes
every seed that can be and has seven nodes, after 1 s of load.

| change | failures |
| --- | --- |
| None | 12 |
| Many late gets begin a jam. In it: no detour to a node that has just answered, the least window, 32 requests for a stuck range, retries only as successes pay for them, and a bare quorum with open members first | 7 |
| Also fewer lookups, probes a second apart, and more patience with an owner that is heard | 6 |
| Much the same, but begun only by the node's own shedding, and owners put writes off from 400 ms | 9 |

Late gets are an unsafe sign: a lossy line or a relay's death would begin a jam, and the thrift would then fail requests. The last row's gain is within chance, and more of its
writes ended in doubt where they had been refused. So none of it was kept.

Seed 145 passes again, only because its story has changed. The first 300 seeds now excuse nothing.

**To try next.** Let a takeover on a slow line finish before a rival outbids it, leave the roster out of repeated probes, and count forwarded bytes in the gauge.
The judge also never shows that the usual load fitted these lines before the crush, as it slows them only then. Promise 11 says "as before".

## A third attempt halves it, and is not merged

Each run crushes every calm seed that has seven nodes or more, with all hidden that can be, and the same lines under every variant. It fails if a request does that began over 15 s after the excess.
The figures are failures among the same 295 seeds. Differences of under about 7 are within chance.

| change | failures | kept |
| --- | --- | --- |
| None | 23 | |
| A member that agrees that the owner is silent is canvassed only every 3 s, and the budget holds no second copy of a message | 14, and 11 on a later core | Yes |
| Those, and no excess at all | 6 | |
| Those, and the least window while many gets are overdue whose quorum is heard | 10 | No |
| The same, and further requests are refused at once | 6 | No. Members that are heard may be blank or deaf, and one such range would then shut out all others. |
| Those two, and the same refusals while a quarter of the served answers are late, or an eighth twice running | 13 and 14 | No. That sign is safe, and gains nothing. |

The rule as measured also spared such a member the first canvass. But that one tells it the sender's opinion, and so speeds a takeover, and it goes to all.
The 295 were not run again with that.

**Why it was not merged at first.** With it, and with whole tables in half of the seeds, two of the first 300 fail. Seed 178 is this bug still, in a ring of twelve. In seed 82 a node stops as if it had lost time, which was not traced.
Both replay at 62224a28. The two rules [went in later](../figures/a-flash-crowd-collapsed-in-ci.md), without the whole tables, which are in f058e21a.

So about half of what is left needs no crush: those lines can't carry the usual load, which promise 11 does not ask of them. The judge is unchanged, since a seed that fails with the excess seldom fails without, and a replay would excuse little.

**What sustains it.** Open members are preferred as orderers, so a slow one both relays and orders. After the excess has ended, the most bytes are offered by detours, reports and probes. A probe carries a roster of hidden members, about 900 bytes, and each
of seven members sent one to all seven, up to five times a second for each range.

These were screened on the 30 hardest seeds, of which 5 to 7 fail unchanged:

| tried | failures |
| --- | --- |
| The protocol's clock slows while the budget sheds | 6. An owner's beats slow down, and its members' patience does not grow. |
| No detours; no relayed retries either | 5; 4 |
| Relays may give their whole line | 6 |
| The thrift of an upheaval while round trips show a queue | 2, with as many slow requests |
| No trials of lines | 3 |
| At most 64 open requests, always | 3, and 0 or 1 with the rule for probes. No gateway could live with it. |
| The same only while round trips show a queue, and in proportion to what is served | 3 with the rule for probes. By reading, the sign fades, as a standing queue raises the shortest round trip within a second. |
| With that and the rule for probes: 4 s of patience with an owner that is heard; two retries in three put off | 4; 6 |

**Wrong guess.** That one source of retries was to blame. With detours, trials, lookups and repeats all off, and the cap on, half of those seeds still had a request wait 3 s after 15 s.

**To try next.** Leave the roster out of probes and bids to members that have it, and keep a slow relay from ordering ranges.

## A fourth attempt

[Trials of lines](trials-of-lines-prolonged-an-overload.md) were a part of it, and now rest. About a third fewer crushes fail a put. The rest stay open.

## Other failures among 12,000 seeds

Seeds 31,000,000 to 31,012,000 ran at d35f627d, and replay only there. No answer was wrong and no write late. 53 were nodes that stopped for no reason,
and the 13 of those that were traced had [one cause](a-delayed-pulse-passed-for-lost-time.md). Those below that are open and not behind relays have no test yet.

| seeds | failure | outcome |
| --- | --- | --- |
| 31000411, 31010654 | A crush behind relays | Open |
| 31008905 | A write in doubt after a crush, with nobody hidden. Elections were still going on. | Open |
| 31009030 | `cannot_tell` for a fresh key after a crush, with nobody hidden | Open; cause not found |
| 31005680 | A node stayed off the ring | [Mended](an-opened-port-was-called-through-old-relays.md) |
| 31004384 | A leave was a few seconds late: 22 s until it asked for clearance, and 6 s for that | Open; cause not found |
| 31010074 | Three ranges had not come to rest 11 s after their last roster, whose first seats were in part hidden | Open; cause not found |
| 31010812 | An owner in a healed ring refused a prompt write as expired, after several breaks of the ring clock | Open; cause not found |

## Also open: a run ends for nothing

In one seed, an owner ended its run as if it had been restored from a snapshot. It had ordered one part of a span under a roster, and `Logbooks::tidy` had, by reading, dropped that ballot's logbook once the part moved on.
The same roster was then installed for another part, and it took the same ballot with an empty logbook. A member still named a point of the old one. That costs a restart and no data. Keeping a closed logbook's head should mend it.

## Hidden nodes go round a busy relay

Two hidden nodes cost their relay two lines' worth, and are most of the pairs. So while a relay is busy, each of the two sends a copy of a short datagram directly every 0.25 s, and prefers a direct way that it has heard within 2 s of the relayed one.

| every calm seed under 3,200 that is crushed, with all hidden that can be | crushes | failures |
| --- | --- | --- |
| Without | 160 | 11 |
| With | 160 | 6 |

That alone is weak evidence. An earlier build of the same idea failed 2 of 230, against 7 of 118. Hastening requests gained nothing beside it.

Four of the six were traced from 14 s after the crush began. In three, under 1% of the messages still went through a relay, so what is left is overload of the nodes' own lines. In two of those, lookups and their answers were 30% of all messages, and detours 13%.
The simulator's routers keep the port. One that does not gets the copies and no gain. No test has punched through a real or emulated router.
