# Hashing a range held requests up

> Superseded by [The disk's owner paces its background work](../decisions/one-gate-for-background-work.md).

**Found by** a rolling upgrade from 0.4.1 under a recorded load, once the ring was also given 200,000 other records. Every other upgrade had held a few hundred.

**How it showed.** For ten seconds from `require-version 0.5.0`, over half of all requests took seconds, and some were refused. Each restart after the switch did much the same. No answer was wrong.
I first blamed a crowded machine. A ring with cores to spare did it too.

**Cause.** [Rule 25](../decisions/one-disks-word-is-not-enough.md) has a run's rows hashed before it is seated, and an orderer's before it trusts its copy. Both went by the windows that were made for digests:
64 spans at a time from each orderer. A digest comes from the index. A hash needs up to 1,024 rows, which is about 10 ms of the node's one thread by the processor time of a whole pass, and requests joined that queue at every hop.
In the simulator, work takes no time.

**Fix.** One such span is under way, and one more for each 10 ms of the usual round trip. A slow member so slows its orderer, and a far one is still kept busy. No message changes.

Real nodes on a shared machine, with 200 requests a second, of which 30% write. These are single runs, but for the first row. They allowed 30 ms for a span, which differs from 10 only in the last row.

| ring | event | before: longest get, failed | after |
| --- | --- | --- | --- |
| 3 nodes, 600,000 records | The switch | 3.2 s, 167; 2.6 s, 100 | 0.18 s, 0; 0.09 s, 0 |
| | Restarts in turn, 2 s apart | 9.5 s, 0 | 1.6 s, 0 |
| | The same, with `check` passing between them | | 0.06 s, 0 |
| 9 nodes, 7 copies, 200,000 records | The switch; restarts 2 s apart | | 0.53 s, 0; 0.09 s, 0 |
| 3 nodes, 300,000 records, `wan.json`, 60 a second | The switch; restarts with `check` between | | 0.60 s, 0; 0.43 s, 0 |

**What is left.** A restarted node of the first ring is in step after about 7 s, where it took 4 s before the switch. By reading, the 1.6 s is the third restart, which met two members that were not yet seated again.
So the guide now says to wait for `check` between restarts.

| other fix | verdict |
| --- | --- |
| A fixed window of 2 or 4 | By calculation, a range of 40,000 records would take 4 to 8 s more at round trips of 300 ms, and seven orderers would still queue 0.3 s at a member. |
| A window by the timeout | The timeout grows with the queue that it should prevent. |
| The same window for every sketch | Not tried. Those are read only where digests differ, and a failover waits for them. |
| Hashing on other threads | It would need a new kind of fetch in the driver and the simulator. |

**The first window was too narrow.** It allowed 30 ms for a span, and `a_range_settles_under_250_puts_a_second_on_home_lines` then failed one seed of 40. These are the seconds that its range took to settle after its orderer's restart, in the same 40 seeds.

| window | least; median; most |
| --- | --- |
| None | 8; 15; 22 |
| 30 ms for a span | 14; 26; over 45 |
| The same, with spans of one bucket not counted (commit "Count only long spans against the window for hashing") | 13; 26; 44 |
| 10 ms, which is what a span takes | 13; 17; 25 |

My guess was that hundreds of short spans filled the window, and the third row shows that they did not. It would have passed the test, by a second. The price of the fourth is a longer queue at a far member, of up to a round trip for each of its orderers. That was not timed on real nodes.

**Test.** `a_member_is_sent_no_more_spans_to_hash_than_a_round_trip_has_time_for`.
