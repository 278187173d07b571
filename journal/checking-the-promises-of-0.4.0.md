# Checking the promises of 0.4.0

The project's own judges share their authors' assumptions. So the promises were listed afresh from the documents, and checked from outside, with clients and a checker that use none of Ringkeep's code.
Those scripts are not in this repository.

## Method

Each run has 6 to 11 real nodes and a gateway. Each is in a network namespace behind a router of its own, so cuts and NATs are the kernel's. Some runs add the emulated internet, with uplinks of 100 Mbit/s.
A sync is a sleep of 1 to 4 ms. A power cut is a kill that also zeroes the journal's bytes whose sync had not ended.

| load, all at once | how it is judged |
| --- | --- |
| Gets, puts, deletes, conditions, swaps, batches, pipelines and pages, with a few busy keys, through every node. Two in five HTTP requests use HTTP/2. | A search finds one order for each key that explains every value, version and status, and keeps each pipeline's order. A page counts as a get of each key in its span. |
| Every 8 s, 1,568 pipelined commands at the gateway, which keep its lanes open | The same |
| Keyed writes, sent through node after node for 28 s. A tenth have a twin at once, and some are repeated up to 29 s later. | All tries count as one write. Every answer must equal the first. |
| Increments and additions, keyed or in Redis pipelines | The answers are places in one order. A gap needs a write of unknown outcome. |
| `export`, with `--since` and `--reuse` too, `count` and `SCAN`, in turn, over 8,000 resting and 1,000 deleted keys | Each gives exactly the resting keys. |
| `follow --all`, and a follower that changes nodes and goes back to old cursors | The copy equals a last export, which equals what gets find. No refused write shows, no counter falls, and `caught_up` is true. |

Faults are drawn from kills, power cuts, restarts, wiped and old disks, pauses, stutters, whole, one-way and partial cuts, loss, slow disks, clock steps, joins and leaves.
A *gentle* run has one at a time, on a minority. A *rough* run lets any overlap, so promise 9 is not judged there. Then all members lose power together, and the founder is destroyed.

## What reading and earlier runs found

The code of lanes, HTTP/2, merged pipelines, abridged accepts, pedigrees, gets under seals, passed-on pages and the bulk commands was read for ways to break a promise. Four bugs came of it and of the runs, and each is mended with a test.

| bug | how it showed |
| --- | --- |
| Over HTTP/2, a put with no body and no length emptied the record. HTTP/1.1 answers 411. | Read; then 46 of 480 ways to frame, cut off or reset a put. No other stored a wrong value. |
| Two tokens' increments in one pipeline merged under the later name, so `revert` undid both and exited 0. | Read; then on a ring of three |
| [In a young ring](old-tags-need-no-dates.md#in-a-young-ring), ranges that merged refused fresh idempotency keys. | 15,088 refusals in one run, and 5 with the same seed afterwards |
| [Quiet keys](old-tags-need-no-dates.md#after-all-members-restart) refused them after short-lived owners and a power cut. | A rough run had 62,145 refusals, 16,744 after the mend above, and 2,604 after this one. Faults' timing differs from run to run. |

These suspicions did not hold:

- An export that is killed again and again, with capped uploads and values of 1 MiB, omits keys. It ends equal to what was stored.
- `count`, `export`, `diff` or `delete --prefix` passes over a range that is down. Each fails, and names the ID.
- `recover` revives a deleted key without naming it. In six stores with random damage, every revived key had been named, and every key that `--doubtful set-aside` left out was set aside on both members. Before that option, 7 of 11 revived keys unnamed.

A run of 11 minutes and 89 faults, on a machine with four times more work than cores, had no wrong answer. It refused about 480 requests beside single faults, and its log shows a sound node silent for 2.4 s. That is not traced further.
