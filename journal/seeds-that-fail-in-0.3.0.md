# Seeds that fail in 0.3.0

**Open.** None is traced, and no fix has been tried.

**Found by** `ringkeep-sim campaign --seeds 20270107000000..20270107065000`, on the protocol of 6e47dfc. 22 of the 65,000 failed, where 1 of 200,000
failed at a970794. The judges have become stricter since, and the seeds now have rings of two copies and starts with no network. So it is not
known which of these the fixes caused, which were there before, and which are the judges' own mistakes.

| failure | count | seeds, after 202701070 | what is known |
| --- | --- | --- | --- |
| A key's history is not linearizable | 1 | 55022 | R = 2, with a wipe, an old disk, a revert, twins and three destroyed nodes. A get found no record after an acknowledged put. |
| An acknowledged write is on too few disks | 2 | 09724, 44663 | Both at R = 2, with the write on one of two members. The only faults of 44663 are two founders from their first day. |
| A recovery destroys a last copy | 1 | 18999 | R = 3. |
| A roster is not what the ring calls for | 10 | 07777, 08995, 09058, 28342, 36579, 42331, 43593, 49527, 61364, 62553 | In the two that were looked at, a roster of one seat does not name its member's present run. A lone node no longer seals just to seat a new run, so look there first. |
| A range is not settled, or records stay on a former holder | 2 | 05181, 09758 | |
| A healed ring fails a request | 5 | 02950, 03864, 40074, 54232, 57195 | In the first, a write ends unknown. |
| A request fails with no fault under way | 1 | 46784 | |

**Tests.** The five named `known_issue_seed_`, in crates/sim/tests/known_issues.rs.
