# Changing members without weakening a range

Four faults of `720acaf` lay in how an owner chose its next roster, or won its ballot.

| fault | cause | how it got past the checks | mend |
| --- | --- | --- | --- |
| A roster shrank to one copy that took writes. | A member could be dropped if another shared its host, with no lower bound. | Seeds never changed a node's host. | `rules/succession.rs` says which roster may follow which, and the owner checks it before each seal. Three seats stay three, and writes need three hosts. |
| A range stuck for good behind a fence. | Over 32 fences were joined into one with the highest epoch. The node then refused a roster that had already been sealed. | No seed had over 26 nodes, so none made 32 fences. | Fences are never joined. Old disks still have joined ones, so a node says how high its fences are before it is seated, and the epoch is drawn above them. |
| A join made a range weaker. | The newcomer took a live member's seat while hollow. | No check asked whether a join cost a copy, and the simulator's limits counted a newcomer's death as one of the minority. | Copy first and swap after, unless the member is dead. |
| Members outbid each other at wire speed (seed 7122140). | Members that each held the others dead all had the first turn, and each bid reopened the others' doubts. | It took 100 µs links, lost heartbeats and a ring that had buried live nodes, all at once. | A node's bids for one span back off. |

## Options for the join

Only the last was built.

| option | verdict |
| --- | --- |
| Seat the newcomer as an extra member, and drop the old one afterwards | Eight seats need five votes, so a newcomer's death still costs one loss. It also takes two seals. |
| A learner seat with no vote, which is sent every write | It changes the roster's format and every quorum rule, and the first release can't read it. |
| **Copy with no seat, and catch up after the swap** | No rule changes, as loose records count for nothing. The newcomer is hollow for the second or two that the catch-up takes. |

**Wrong guess:** that records fetched for no seat would be purged like any others. Records under no slot pass for salvage, and at R = 1 they
stayed for ever (4 of 3,000 seeds). A copy now first writes a fence of epoch 0.

## Replacing a silent owner sooner

Writes resumed 1.75 s after an owner's death. By the timeouts, that was about 440 ms until the entry node complained, 530 of probing, and then
five round trips: canvass, promises, survey, sweep, and the write itself.

| change | why it is sound |
| --- | --- |
| Two probes and one timeout, in place of four and two | A quorum must find the owner silent, which makes up for lost probes. |
| A canvass counts as its sender's opinion. | Only a member that has found the owner silent sends one. |
| The survey goes out with the request for promises. | A survey promises too, so this is Paxos's plain first phase. Its replies are dropped if the promises show a seal. |

Simulated, `ringkeep-sim scale --nodes 1000 --seconds 12 --warm-up 8 --kill 20 --churn none`, seeds 0 to 2:

| | median, ms | worst of 20, ms |
| --- | --- | --- |
| Before | 1,774; 1,788; 1,755 | 2,490; 2,207; 2,153 |
| After (`e4cda80`) | 1,221; 1,173; 1,226 | 2,023; 1,800; 1,548 |
| With placement by zones (`d9990f9`) | 1,253; 1,202; 1,260 | 2,388; 1,778; 1,937 |

The fear was that slow owners would be unseated. Under `--churn rough` for 60 s, seeds 0 and 1, the share that failed or took over a second
went from 0.066% and 0.039% to 0.054% and 0.040%.
