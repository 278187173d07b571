# Checking the promises of 0.4.0

The project's own judges share their authors' assumptions. So the promises were listed afresh from the documents, and checked from outside, with clients and a checker that use none of Ringkeep's code.
Those scripts are not in this repository.

## Method

Each run has 6 to 11 real nodes and a gateway. Each is in a network namespace behind a router of its own, so cuts and NATs are the kernel's. Some runs add the emulated internet, with uplinks of 100 Mbit/s.
A sync is a sleep of 1 to 4 ms. A *power cut* here is only a kill. It was meant to zero the journal's unsynced bytes too, but the script's count shows that it never found any.

| load, all at once | how it is judged |
| --- | --- |
| Gets, puts, deletes, conditions, swaps, batches, pipelines and pages, with a few busy keys, through every node. Two in five HTTP requests use HTTP/2. | A search finds one order for each key that explains every value, version and status, and keeps each pipeline's order. A page counts as a get of each key in its span. |
| Every 8 s, 1,568 pipelined commands at the gateway, which keep its lanes open | The same |
| Keyed writes, sent through node after node for 28 s. A tenth have a twin at once, and some are repeated up to 29 s later. | All tries count as one write. Every answer must equal the first. |
| Increments and additions, keyed or in Redis pipelines | The answers are places in one order. A gap needs a write of unknown outcome. |
| `export`, with `--since` and `--reuse` too, `count` and `SCAN`, in turn, over 8,000 resting and 1,000 deleted keys | Each gives exactly the resting keys. |
| `follow --all`, and a follower that changes nodes and goes back to old cursors | The copy equals a last export, which equals what gets find. No refused write shows, no counter falls, and `caught_up` is true. |

Faults are drawn from kills, restarts, wiped and old disks, pauses, stutters, whole, one-way and partial cuts, loss, slow disks, clock steps, joins and leaves.
A *gentle* run has one at a time, on a minority. A *rough* run lets any overlap, so promise 9 is not judged there. Then all members lose power together, and the founder is destroyed.

## The last check

It ran on the release build of 72c1a8df, with two or three rings to four cores. No answer was wrong in 1,118,409 operations and 322 faults. Promise 9 did not always hold.

| run | operations | faults | wrong | failed, with no fault to excuse it |
| --- | --- | --- | --- | --- |
| Only joins and leaves | 88,664 | 17 | 0 | 0, and none failed at all |
| Gentle, three copies | 123,237 | 30 | 0 | 242 keyed writes |
| Rough | 115,232 | 51 | 0 | 0 |
| Gentle, internet | 89,691 | 16 | 0 | 8 |
| Rough, internet | 120,012 | 55 | 0 | Not known. Its time ran out in the search, which was then done alone, and left two keys undecided. |
| The same again | 108,756 | 54 | 0 | Up to 665 keyed writes |
| Gentle, 8 of 11 members behind NATs | 126,236 | 22 | 0 | 6 |
| Upgrade from 0.3.0 | 122,340 | 31 | 0 | Not known. After leaves, the script stopped three of five members as if they were a minority, and flagged 3,030 failures then. |
| The same, with that mended | 130,378 | 26 | 0 | 0 |
| Upgrade, internet | 93,863 | 20 | 0 | 17 |

The checker caught all 189 wrong answers that were planted in one record, and 83 of 84 final counts that were put off by one. A count with unanswered increments has that much slack.

| promise | result |
| --- | --- |
| 1. Any node takes any request, and each key is linearizable. Pipelines keep each key's order. | Held. |
| 2. An acknowledged write survives a minority's loss, and a power cut. | Held under kills and wipes. Only `disk-torn-pages` lost unsynced bytes. |
| 3. Deleted stays deleted, and frees its space. | Held. `deletes-free-space` checked the space. |
| 4. A refused write is never applied, and none is begun late. | Held, also for 1,375 writes that waited through a pause. |
| 4. Every request is answered by its deadline. | Held, but for the starved scenarios below. |
| 4. A write that is sent again with its key takes effect once. | Held for 100,476 writes, and 46,511 repeats got the first answer. 907 writes had no answer in 28 s. |
| 5. An emptied, old or damaged disk misleads nobody. | Held. `disk-flip-table` and `disk-many-blank` checked damage. |
| 6. Only invited nodes and rightful clients get in. | Not in the record. `bad-peers`, `address-other-ring` and `tests/test_access.py` passed. |
| 7. Within 30 s every node routes to the true owner. | Held for 702 lookups by fingers. Rings this small say nothing of log N hops. |
| 8. Replicas come into step, on distinct hosts. | `check` passed within 45 s in each run, which is the ring's own word. `host-destroyed` passed. |
| 9. A key with a quorum stays available, and joins and leaves fail nothing. | Broken as below. |
| 10. No node is special. | Held. `founder-wiped` passed. |
| 11. Trouble ends within 15 s of its cause. | Held, but for refused idempotency keys. `overload-cpu` and `disk-full` passed. |
| 12. A follower gets every change. | Held: each of nine copies equalled its export. |
| Counters are exact, and sets complete. | Held for 142,586 edits. |
| A listing has every resting key once, and no deleted one. | Held for 983 exports, counts and scans. |
| A ring that mixes in 0.3.0 answers rightly. | Held. |
| Members need no open port. | Held but for those 6 failures. `crates/net/tests/relays.sh` passed. |
| Join storms and handoffs under load lose nothing. | `join-storm` and `handoff-kill-sender` passed, across an internet too. |

The names are scenarios of `ringkeep-faults --short`. The last four first ran at low priority beside all of the above. There they failed thousands of requests, and missed deadlines and the 30 s to settle, with no wrong answer. Each then passed its one run on four free cores.

### What broke

- After the power cut, some keys refused fresh idempotency keys for about 45 s, in two runs. In the gentle one it was the busiest key, two of whose three members had joined or been wiped in the last 20 s. Notes that a member gets by asking may not be saved; that is a guess from the code.
- Beside a deaf member, a page of a listing failed after 10 s, twice. A scan leaves its owner only once that is silent (`Attempt::is_deserted`), and a deaf one is still heard. That too is read, and not traced.
- 27 commands failed behind others on their key, in one pipeline or batch. Nearly all had waited out their time.
- One delete was refused beside three deaf members of a mixed ring, and one put ended unknown 7 s into a cut.

## What reading and earlier runs found

The code of lanes, HTTP/2, merged pipelines, abridged accepts, pedigrees, gets under seals, passed-on pages and the bulk commands was read for ways to break a promise. Four bugs came of it and of the runs, and each is mended with a test.

| bug | how it showed |
| --- | --- |
| Over HTTP/2, a put with no body and no length emptied the record. HTTP/1.1 answers 411. | Read; then 46 of 480 ways to frame, cut off or reset a put. No other stored a wrong value. |
| Two tokens' increments in one pipeline merged under the later name, so `revert` undid both and exited 0. | Read; then on a ring of three |
| [In a young ring](../decisions/old-tags-need-no-dates.md#in-a-young-ring), ranges that merged refused fresh idempotency keys. | 15,088 refusals in one run, and 5 with the same seed afterwards |
| [Quiet keys](../decisions/old-tags-need-no-dates.md#after-all-members-restart) refused them after short-lived owners and a power cut. | Twelve keys in a rough run, and then a simulated story. Other keys [still do](#what-broke). |

These suspicions did not hold:

- An export that is killed again and again, with capped uploads and values of 1 MiB, omits keys. It ends equal to what was stored.
- `count`, `export`, `diff` or `delete --prefix` passes over a range that is down. Each fails, and names the ID.
- `recover` revives a deleted key without naming it. In six stores with random damage, every revived key had been named, and every key that `--doubtful set-aside` left out was set aside on both members. Before that option, 7 of 11 revived keys unnamed.

A run of 11 minutes and 89 faults, on a machine with four times more work than cores, had no wrong answer. It refused about 480 requests beside single faults, and its log shows a sound node silent for 2.4 s. That is not traced further.
