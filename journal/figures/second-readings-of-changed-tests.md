# Second readings of the tests that changed for 0.5.1

Each change to a test, a judge or a fault scenario of 0.5.0 (57367827) was read by a model that had not written it, which asked whether it is as strict as before.
Four of [the independent tests](independent-tests-of-the-first-mends.md) read those in their parts, and a last reading took the rest, up to 0c518c1c, with the change to restarts.rs that followed.
**All verdicts are by reading.** Only the upgrade scenarios were run, and no test was run with its fix removed.

## Still weaker

| test | read by | how it is weaker | what was done |
| --- | --- | --- | --- |
| `no_recovery_finds_a_cache`, now `no_recovery_serves_a_cached_key_unasked` | An independent test of recovery and the switch | Its aim changed, as [a recovery now reads caches](../decisions/a-recovery-reads-caches.md). It passes if a cache leaks into a salvage or a seat, as long as the key is then in doubt. It does not assert that the first order is refused, or that live keys are set aside. | Nothing |
| The stories of old disks that use `range_handed_on_after` | An independent test of erasures | The assertion is the same, but the old disks now start a second later, after [2 seeds of 120 failed](../decisions/erase-knows-who-is-away.md). That is fair if the put was whole in those, which the reader could not run. No assertion covers a pulse that gives an old disk away there. | Nothing |
| The model's `heard-fork-withdrawn-seal-and-rival`, now four `rival-of-a-fork-*` | The last reading | Together they leave out a disk that is restored with a restart, and a snapshot of a node that orders nothing. [Neither the whole nor a part has ever ended](a-fork-a-withdrawn-seal-and-a-rival.md), so no proof is lost. Other scenarios have the events that they had. | Nothing |
| `an_exported_set_has_a_field_that_plain_records_lack`, the conversion in test_disks.py, `unmarked` and `Place::export` | An independent test of files | They trim each line, so the first two no longer check an export's marks. | Nothing. New tests in misreading.rs check the marks. |
| The helper `sent`, in import/pile.rs | The last reading | It stops at a failed `add`, where it used to panic. Its older callers notice one only through the rows that they compare. | Nothing |
| Two tests of `revert` in test_changes.py | The last reading | They pass `--prefix`, as [the command now exits 4 without it](../bugs/revert-hid-its-prefix.md) on such an archive. Their assertions are the same, but they no longer run it with no prefix. | Nothing. A new test does. |

## The upgrade scenarios

An independent test of recovery and the switch found that 390e4383 and 5f07decc had weakened them. The last reading added the second and last rows.

| weaker how | mended how |
| --- | --- |
| In `upgrade` and `upgrade-three-copies` from 0.4.1, two of the four old nodes had gone to 0.5.0. So no node of 0.4.1 left, or let a newcomer in. | The twelve do what they did. Two more go by way of 0.5.0: one lets a newcomer in and is upgraded, and one leaves. |
| `upgrade-no-trails` runs `upgrade`'s script, so it had the first fault too. | The same change |
| `upgrade-switch` succeeded only with `--now`, and nothing showed that 0.4.1 refuses a folder of format 4. | `upgrade-switch-unforced` is the same script with no gateway and no `--now`. From 0.4.1 it requires 0.5.0, and demands the refusal of format 4. From 0.5.0 it demands that of format 5. |
| From 0.5.0, `status` did not have to name the switch. | It must name the command and one of that switch's protections before, and not list the protection afterwards. |
| The check that the switch was not thrown passed on either the notices or `status`. | Both must agree. |

An older gateway now holds the switch back, by design, so no scenario can have both one in use and no `--now`. `upgrade-switch` keeps the gateway. A later reading found that seven copies and the internet had only that form, so each now has an unforced one too. Both passed once, from 0.5.0.
The mends were written by the last reader, and nobody has read them in turn.

Each ran once in its short form, on a build of f3c701ca, four at a time on four shared cores. The machine's load was 120 to 300, on 32 cores.

| scenario | from 0.4.1 | from 0.5.0 |
| --- | --- | --- |
| `upgrade` | Passed, 168 s | Passed, 140 s |
| `upgrade-three-copies` | Passed, 160 s | Passed, 136 s |
| `upgrade-no-trails` | Passed, 159 s | |
| `upgrade-switch` | Passed, 130 s | Passed, 135 s |
| `upgrade-switch-unforced` | Passed, 124 s | Passed, 125 s |
| `upgrade-switch-seven-copies` | Passed, 151 s | Passed, 168 s |
| `upgrade-old-quorum` | Passed, 55 s | Passed, 61 s |
| `upgrade-revocations`, whose script is unchanged | **Failed** | |

In that failure, 99 of 12,787 requests were refused with "too many requests are in flight", beginning a second after a node was killed and upgraded. No answer was wrong.
That node took 3.8 s to rejoin, where the others took 0.6 to 1.4 s, and the load was near its peak. Lack of processor time is the likely cause, but it was not traced, and the run was not repeated.
`internet-upgrade` and `internet-upgrade-switch` share these scripts, and have no result: the first run was stopped after some minutes, for want of cores.

## Weaker, and mended

| test | read by | verdict | what was done |
| --- | --- | --- | --- |
| test_releases.py, `…one_release_a_night` | An independent test of files | The install after a purge had become one after a removal, so nothing covered a first install. | It has both since 3dfd27a2. |
| The simulator's judge of last copies | An independent test of erasures | It excused a destroyed copy after any later delete of its key. The reading back deletes every third key, so a third went unjudged. | A delete no longer removes a set-aside row, and since 787cab89 the judge is 0.5.0's. |
| `the_last_words_of_a_node_that_leaves…` | A reading of the mends of erasing | A leaver now stays 0.6 s for its last word, so it had not vanished when the put began. | The story cuts its power at the old moment. |
| `a_leaver_that_loses_power…`, which replaced an expected failure | The same | It let a leaver that can't start again go unnamed, and did not look for the value. | It demands that such a store has no row of it. The files of a node that has left are not wiped, and stay out of `erase`'s reach. |
| The exhaustive test in `rules/recovery/caches.rs` | The same | Beside a copy on a node of 0.5.0, it no longer demands that `keep` serves the latest value. | Not restored, as no rule can. That node tells no tick. A newer cached row with a prompt fence, and an older one with a late fence, then look the same, and the test now has both. It still demands that the key is named, and the latest value set aside. |
| The three stories that count set-aside rows | An independent test of erasures | They counted after about 15 s, and no longer at the end. | Put back by the same commit |

## As strict, or stricter

Nothing needed doing.

| read by | test | verdict |
| --- | --- | --- |
| An independent test of files | `a_later_try_that_breaks_off…` | Stricter: it accepts no unknown outcome. It drops the check that both turns ran, which a lost reply forces. |
| | test_releases.py, `…before_there_were_stages` | As strict, for the new behaviour: a leap to 0.5.0 still fails it. No night runs the timer itself. |
| | The two of `verify` in misreading.rs | `--ignore-times` and `--name` follow a stricter rule, which has its own test. |
| | node/frozen.rs, against_faults.rs, the unit test in import/ledger.rs, scrub's in archive.rs | The same, or stricter |
| An independent test of recovery and the switch | `…loose_copies_that_it_listed_have_expired` | As strict while its mutation is caught, which CI demands. The cut gives the order other ways to fail. |
| | `full_newcomers_that_lack_nothing_are_seated` | The two copies that are now listed count as spare, so the seats still rest on `lacks_nothing`. |
| | `upgrade-revocations`, trails.rs, retirements.rs, authority.rs, `each_doubt_holds_the_switch_back`, the test in erasures.rs, the test of 4d4a675e | As strict, or stricter |
| An independent test of erasures | test_erasing.py | The count of `done` lines follows a new first line. |
| | patterns.rs, the store's erasures.rs, the gateway's story, the ring's two unit tests | As strict, or stricter |
| An independent test of the core's changes | `an_order_whose_kind_was_changed_on_the_way_is_refused` | Stricter |
| | `a_pulse_never_waits`, `every_datagram_with_a_request_has_the_preface…` | The same. Their new fields are empty, so neither tries a mandate's length. |
| | The models in lateness.rs and strangers.rs | The invariants are unchanged. One gains events, and one follows the new rule. |
| | `a_reverted_orderer_gets_no_vote…`, `Ring::wait_for` | The same assertions. It keeps answers that come within 20 ms; why any does was not traced. |
| | The simulator's operator, newcomers and fleet | No check is weaker. A storm has more shards, so its seeds differ. |
| The last reading | `a_new_node_looks_its_candidate_ids_up_even_before_the_ring_has_three_hosts` expects "3 of 32", not "32 of 32" | As strict for its aim: a node that looks nothing up logs 0, and all three lookups must be answered. [Three is the new rule](../bugs/a-burst-of-joins-flooded-the-founders.md) for a small ring. But no test of a real node now shows the further lookups of a larger ring; only their count has a unit test. |
| | `known_issue_a_burst_of_joins_swamps_a_new_ring` | The same figure, and the same check of promise 1, on eight seeds where it had one. Any one that misses the figure is now the expected failure. |
| | The simulator's plans | Half of the seeds still begin past 0.5.0's switch. The new draws come last from a forked generator, so they shift no others. |
| | The test that a delete removes a set-aside record, in test_erasing.py | It was new in 0.5.1, and went with its mechanism, which [destroyed last copies](../bugs/orders-and-graves-removed-last-copies.md). It is now the expected failure `a_deleted_value_stays_set_aside`. |
| | The simulator's check of answers | It also accepts an erasure's answer to an erasure, a request that it never made before. |
| | `a_receipt_has…`, `bad_input_is_refused…`, the late model's list of clauses, the unit test in import/extent.rs, CI's upgrades | Stricter: each only gains cases. |
| | `Exile::recover`, in long_shots/tidings.rs | The same wait and assertions, in two functions |
| | The stand-in's `/readyz`, relay.py, `at_writes`, guards/mod.rs, the unit tests in fence.rs, cases.rs and revert.rs, `Turn` in three models and in rules/apply | The same. They follow new fields and signatures. |
| | Tests that are new in 0.5.1 and changed since: joined parts, `elect_beside`, frozen spares, a time in doubt | The first three gain cases. The last edits lines with their sums taken off. |

## Beside the changes for speed

A reader who wrote none of it went through `e3a77a0f..ccf0c978`, and ran nothing. The mends below have had no reader but their authors.

| change | verdict | since then |
| --- | --- | --- |
| In `scale`, work took no time until the warm-up. | It narrowed the fault of `repair_does_not_feed_on_itself…` and `known_issue_weak_hosts…`. | Only `--regional-hosts` does that, which neither uses. The first passes, and the second fails as expected. |
| Two stories of leaving | Less strict | Restored |
| The exhaustive test in caches.rs | More cases, but the latest value need not be kept beside an older node's copy | Left, as no rule can order those |
| `test_lanes.py` | Three threads, for four | Left, as the hatches' threads are gone |
| `--most-are-gone` in a dozen tests, the gateway's test of `erase`, cold buckets, and the rest | As strict, or stricter | |
| Three limits in the promises | Wider than 0.5.0's | Taken out, and listed as known issues |
