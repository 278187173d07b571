# Checking the replaced tests

**Problem.** Three fault scenarios [were changed after they had failed](testing-what-volunteers-run.md), and [many stories came to allow misses](tests-that-hung-on-their-seeds.md). Either could hide a bug.

## Scenarios

Each was run again without its fault, on the dev build. The handoffs had three cores of their own.

| run, at R = 7 on uplinks of 10 Mbit/s | result |
| --- | --- |
| A young ring with no reboot or cut | It copied 1.2 MB in 16 changes of rosters in its first 20 s, and nothing in the next 100. So `reboot` and `cut-neighbours` are right to wait. |
| The handoff's fill and load, with no handoff | 474 requests were refused, most in the fill. So the first form demanded too much. |
| `handoff-kill-sender` in its first form | 2,408 requests failed, and the move had not ended 75 s after the fault. It ended when the load did. |
| The same, filled at 100 Mbit/s, with a third of the range's own load | It healed in time, but 132, 5 and 30 requests failed in three runs, most within seconds of an owner's death. |

The guess was that the last would pass. It is kept as it failed, as `internet-handoff-narrow`. Its cause was not traced.

The move that doesn't end shows in the simulator too, at 250 puts a second, and not in one seed each at 100 and 167. Former members go only once every member is in step.
The likely cause is that long repairs get only what requests leave of the line. A share of their own was not tried.

## Stories

| story | gap | now |
| --- | --- | --- |
| The right disk after an old one | A miss, in three seeds of five, ended the run before any promise was checked. | It recovers, and checks them all. 300 seeds pass. |
| A reboot copies under 1% | A miss could copy any amount. | No more than the six puts that the node missed. |
| Detours; leaves and joins | Misses were allowed, and not listed. | Expected failures. The second searches 50 to 100 seeds. |
| Seed 20270113005645 | No test | Staged. |
| Seed 20270113026243 | No test, and not traced | Staged. An owner heard only pulses of a rebooted member's next run, and went on waiting for the reboot. |

Keys that a repair writes again are not in `copied_bytes_received`, which the reboot's story goes by. `copied_bytes_sent` was tried instead, and rejected: it counts encoded bytes, three times as many for these records.

## A reverted owner that is heard

`a_reverted_owner_undoes_no_write_while_six_others_are_up` lost a write in about one seed of 350. The simulator applies a cut as a packet lands, so the run's last two Accepts arrived, 4 and 9 ms after the cut had ended.
The first had the lost put's very stamp, and the second a higher one.

| option | verdict |
| --- | --- |
| A member bars a ballot that gives one stamp two values | Rejected. It helps only if the serials happen to meet, on one key, and that packet comes first. |
| An Accept names the state that it replaces | Not built. Members lag, writes are combined and repairs stamp single members, so this is a new rule and a new field. |
| Let those packets land before the cut ends | Chosen. The story still fails without its clause, and passes on 16 reshuffles of its 24 seeds. |

The heard case is a stated limit of the promises, and needs no cut or restart of another member. It has an expected-fail test of its own.
