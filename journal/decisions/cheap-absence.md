# Making absence cheap

**Problem.** When a region of 5,200 returned to a ring of 20,000 real nodes after 90 s, every node passed on 5.7 MB, tables lost live
nodes, and a third of all requests failed or took over a second.

All figures below are simulated, from one seed each. Unless a command is given they are of the overlay alone, with 80 ms round trips:

```sh
RING_CUT="5000 26 90" cargo test --release -p ringkeep-core --lib a_region_goes -- --ignored --nocapture
```

## What the trace showed

The guess had been that records were simply too long. Printing each side's tables every second showed a second cause. At `e25bc9c`,
10 s into the cut, only 64 of the 1,300 nodes inside knew that they were cut off. The rest had dropped most of the ring, and 754 had
raised their incarnations. Their test drew the line at a third of the ring with a margin of two answers, which a side of 26% passes about
every other time. So a return was 1,300 records one way and 3,700 the other, much of it pulled shard by shard.

## The floor

A node that holds the records needs to hear which nodes are back. Their IDs and incarnations are 24 bytes each, or 125 KB for 5,200. A
reference to a record that is held can be shorter: 4 bytes of ID, a byte of incarnation, and 3 of hash to show that the record is the
right one. With its framing such a *brief* is 12 bytes. A tree sends each once for each node, so the floor is 62 KB in 63 datagrams,
and 74 KB with headers and acknowledgements. The successor lists add about 20 KB, as each changes some five times.

`ringkeep-sim scale --nodes 20000 --records 40000 --rate 3000 --warm-up 3 --cut-region eu-west --cut-for 90 --seconds 150` gives
137 KB for all that is said of membership in the minute after the healing, heartbeats and steady churn included (at `d169c40`).

## What each part gains

All that a node sends in the 45 s after the healing, of which 18 KB is ordinary upkeep. Each row takes out one part.

| | bytes | all tables right after | the median table inside, 10 s into the cut |
| --- | --- | --- | --- |
| `e25bc9c` | 505 KB | 33 s | 1,813 of 5,000 |
| **Now** | **89 KB** | **8 s** | 5,000 |
| Without briefs | 210 KB | 13 s | 5,000 |
| Without the poll, so that each side drops the other | 191 KB | 26 s | 1,300 |
| Without copies of returns for absent nodes | 111 KB | 13 s | 5,000 |

- **Heads shorten news, and witnesses don't.** A head's table, before it takes the news in, stands for everyone's. A node that announces
  itself can't know whether its last record got out.
- **Briefs are a matter of one hop.** A sender spells them out for a node of 0.2.0, and for one that asks. A node that can't read them all
  declines to pass them on. Before it did, forgetting the records at 10% of the nodes left 9% of a mixed ring's tables wrong.
- **The poll** is a sequential test: answers must lead silences by 8. A side of 35% passes it 0.7% of the time. With a lead of 6, a cut of
  3 s made 31 to 40 of 1,400 bystanders refute their deaths. It begins only after a lost ping, as it would otherwise run at every lost heartbeat.
- **Only neighbours announce a death.** That also bounds what 20,000 strangers can do to one busy node: see [below](#failures-that-cost-more-than-successes).

## One account of the ring's state

`Weather` replaced the replicas' guess at an outage, the broadcast's at a storm, the view's at the ring's size, and two windows in the
mending of tables, for merging and for growth. With the smaller side keeping its table, the refill of an outnumbered table went too.
It is four questions and not one enum, because they overlap: a reunion begins as a storm, within an outage, and mending must be slow for the
first and drop nothing for the second.

## Not built

| option | why not |
| --- | --- |
| No poll: each side drops the other, and news is cheap enough for that | It is the fourth row above, and is what happens after five minutes. As the rule it has the smaller side's gets guess from a quarter of the ring, and a cut that heals in mid-storm lets thousands of false deaths out. |
| Reconciling tables by a rateless IBLT (`riblt`) or by ranges (`negentropy`) | They find the difference between two sets in fewer bytes: about 30 for each entry that differs, against 400 for a shard. They don't say which side is right, which is what the voting is for. And pulls are now under a tenth of a return's bytes. A ring with nodes of 0.2.0 would need both methods. |
| Tombstones that always win, which would need no voting | One node's false verdict would then reach every table by mending alone. |

## What failed on the way

- **A table that is kept, and a retry that is free.** A pick that had been found dead was not counted as a try. Once a cut-off node kept the dead in its
  table, it sent news to them for ever, and delivered it at the healing. Live nodes left the tables.
- **A cut-off node that ignored deaths** stayed cut off after the rest of its side had given up and moved on, and its stale table spread.
  Only its own verdicts are held back now.
- **Neighbours by the length of a node's own list.** One node took itself for the neighbour of a busy one that took it for a stranger, got no answer, and
  announced its death. Both now go by the ring's mean gap, and a node answers twice as far as it judges.
- **An old fault.** When a head's helper was dead, the retry went to the head itself, which had seen the news. A whole sixteenth then missed a datagram's worth.

## Failures that cost more than successes

| what 20,000 nodes may do at once | before | now |
| --- | --- | --- |
| Look up one hot key | 1,300 to 1,600 bytes from its owner for each | Under 130 with headers, if the asker's table was right |
| Meet a dead end | Up to 25 tries in 5 s | 7 |
| Look up more than the uplink carries | No bound. Each late hop went on five times and started a probe, and rings of eight with no table never recovered from 4 s of it. | A window that follows the uplink's rate; shared answers; no probe of a node that has just answered |
| Miss one node | Each pinged it every 125 to 400 ms, then had four more do so, and any could announce its death | Pings thin out, only its successors witness, and strangers get an eighth of its uplink. With 2,000 asking for 10 s it sends about 150 KB/s, and nobody takes it for dead. |
| Miss a region | Each pinged every dead member of its rosters every 700 ms | Every 5.6 s |
| Pull from, or spread through, a node whose uplink is full | It queued the answers | It ignores pulls and declines to forward |

## Large losses

At 2,000 nodes, with two thirds lost for good, lookups by fingers are right at 30 s, and tables after about 240 s, of which 200 are the wait for the
rest to return. When all 2,000 restart at once, tables are right after 47 s. The test of that restart has since been cut to 500 nodes, as its work grows with the square of the size.

## Hosts that are short of processor time

`scale --nodes 2400 --hosts 24 --cores 4 --warm-up 6 --cut-region eu-west --cut-for 25 --seconds 75` has hosts 63% busy when all is well. A cut
saturates them, and they stay so for half a minute after it. Half of the packets are gets and their retries, and the ring's own are a quarter.

| | failed or over 1 s in the 45 s after the healing |
| --- | --- |
| With all of the above but the next rows | 16.7% |
| Fewer pings of the dead, and no refusals among nodes that are all swamped | 14.4% |
| Also polls in real time, so that the region would come back in one batch (`5b29f36`; taken out again) | 15.6% |

The aim was 1%. It is missed, and by more at 8,000 nodes on 40 hosts of 8 cores: 45%, and 29% in the 10 s after that (at `d169c40`).
[It has since been met](../figures/a-region-on-busy-hosts.md).

## Positions with no table

A test of positions in a ring with no table had been dropped, and failed when it was put back: errors of 24 ms at the median and 98 ms at the 95th
percentile. The only landmark that a node knew was its predecessor, so errors added up along the ring. Such a node now looks up the ring's first nodes.

Fifteen seeds then showed that a third of rings were tangled with a table too. The steps of a fit's point and height added up to twice the error, so
with landmarks in one direction it swung for ever, and ended on its starting guess. With smaller steps, 15 of 15 rings with a table are within 35 ms at the
95th percentile, and 14 of 15 without.

## New addresses for everyone

Names in `--join` were already looked up afresh. But calls were bound to the announced address, which the machine no longer had, so none left it.
A call now falls back to the address that the system chooses, and the seed says which that is.

Members looked the name up every 20 to 30 s. In one run eight of ten were a whole ring again while two were still alone, and failed their clients. A node that is alone now tries about every 10 s, and four runs of four passed.
