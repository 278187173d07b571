# Checking the replaced tests

**Problem.** Three fault scenarios [were changed after they had failed](../decisions/testing-what-volunteers-run.md), and [many stories came to allow misses](../bugs/tests-that-hung-on-their-seeds.md). Either could hide a bug.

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

## The tests that changed with trails, resending and relays

Every test and judge that changed from 8eb7120 to c92a1fed was read. **Nothing was built or run**, so the changes below are untried, and one that then fails may have found a bug.
Paths are in crates/sim, unless they name another crate.

### Weaker, worst first

| test or judge | what it no longer catches | change that restores it |
| --- | --- | --- |
| The lateness judge, for resent writes | It files an attempt under its own serial, and looks it up by the record's version, which is now the *first* attempt's. So a resend that reaches the heir late may be proposed unseen. The judge was not edited. | In `note_received` (src/world/lateness.rs), bind `resend`, and file under `serial - resend.map_or(0, \|it\| it.after)`. That misses a write whose first attempt came in time. For those, add the machine to the key, and judge only a value's first proposal. |
| The same, for tagged writes | It skips them all, and the commands now tag their writes. | In `note_sent`, drop `tag: None`, and `insert` the time of each try of a tagged write. The latest try's deadline binds them all. |
| `Settings::default()` keeps trails | Every story that takes the default has left the rings that are upgraded from 0.3.0. Those have other code for deletes, takeovers and lost writes. Two clauses lost their stories by it: `an-overtaken-write-is-acknowledged` and `no-second-owner-after-silence` now have unit tests. Seeds that never have trails fell from 1 in 3 to 1 in 8, and those that switch from 1 in 3 to 1 in 4. | Run clauses.rs, scenarios.rs and old_disks.rs with `trails_from` both `None` and `Some(0)`. `a_delete_outlasts_its_tombstone_and_a_disk_from_before_it` makes no tombstone now. In `draw_trails`, use `0 \| 1 => return` and `2 \| 3` for the switch. |
| Stories of 0.3.0 that took that default | They stage what can't be: that release has no seat where trails are kept. They are the two `0_3_0` stories of ring_clock.rs, few_copies.rs and outdated.rs. So the mend for late writes in a mixed ring is simulated only on the path that resends. | Give their rings `trails_from: None`. few_copies.rs needs both, for a new lone node. |
| The audit of disks (c72b3d5d) | The count had left graves out before, so it failed if one stayed. That was the seeds' only judge of a grave's end, and is why lingering seeds draw lives of 20 s at most. Stories with lives of days needed the excuse, but seeds got it too. Only trails.rs now sees a grave that stays. | In `check_disks`, add `demand!(world.settings.trails.grave_life.as_secs() > 20 \|\| !held.iter().any(\|id\| is_grave(&id)), "promise 3: graves stay", "{id:?}")`. |
| Promise 9's judge, for tags | It excuses every `Failure::Tag` in every seed, even with no fault. Real rings do refuse fresh keys after a leave, which breaks that promise and is listed. | In `end_if_over` (src/clients/tries.rs), excuse only `CannotTell`, and only if `settings.trails` is not the default. Have one seed in four keep the default. Add a leave to `a_busy_key_takes_them_in_calm_and_through_a_death_and_a_join`. |
| Two expected failures of reverted_owners.rs | They became passing tests by turning trails on. Without trails the write is still undone, and the row had gone. It is back. | Keep each as a `known_issue_` too: `return_beside_a_restarted_member(forked(&[], true)?)`, and the heard story with `with_a_key(seed, 7, false)`. |
| dead_owners.rs, and three former known issues: a write on its way, a long write, and a deaf owner | The same. Without trails, writes that 0.3.0 finished now end unknown, and these stories would have shown it. That has a row now. | Run `puts_and_deletes_that_go_to_a_dead_owner_are_finished_by_the_next` with `trails_from: None` as a `known_issue_`. Run `a_condition_that_fails_beside_a_slow_leaver_is_reported_as_failed` that way too, as a leave may fail no request. |
| `forked` in reverted_owners.rs | It stayed without trails. So `a_reverted_owner_does_not_outrank_a_quorum_of_the_others` and `a_reverted_owner_and_a_laggard_prove_no_stale_value` don't cover a new ring. | Loop over `forked_in(settings(7, has_trails), …)`. |
| Two stories in long_shots/feed.rs | They end with `finish` less `clear_away`, so no disk is audited. They were written two minutes before the audit excused graves. | Replace `stop_faults`, `settle` and `read_back` with `ring.finish()`. |
| `a_ring_at_rest_sends_little` | Its 4.5 packets a second are now asked only without trails. The miss is an expected failure, capped at 4.6, and had no row. It has one now. | Send less, and then remove `trails_from: None`. |
| crates/net/tests/nat.sh | It rightly lets a closed node join. But it no longer shows such a node kept from ranges, as it must be until the ring requires 0.4.0. | Keep the old step, in a ring that 0.3.0 founded. |
| crates/net/tests/lines.sh | Any of five faults may now be in `advice` and not in `problems`. Only the closed port moved there. | Restore `problems`, and look in `advice` for `cone` alone. |
| `a_long_write_is_finished_when_its_owner_takes_its_line_for_slow` | Nothing shows that the owner did so. | Assert `Fitness::Slow` in at least one seed. |

`no_write_to_a_busy_key_fails` is new, and never checks its histories. It should end with `finish_quietly`.

### As strict, or rightly loosened

| test or judge | verdict |
| --- | --- |
| dead_owners.rs and clauses.rs, with trails | Stricter. An answer is demanded where "unknown" was. The stories of void proofs are merged, with all their cases. The clauses that lost their rows are gone from the code. |
| The other former known issues: a clock ahead, a death after a reboot, cold salvage, a second version, salvaged deletions, a narrow outage, the founder, and `import` | Each keeps its story and demands the mend. |
| reverted_owners.rs, restaged (82528734) | Right. Pulses had been held back, so the fault had not ended when failures were forbidden. Histories are still judged. |
| ring_clock.rs, restaged | Right, but for the trails above. The pause of most hosts keeps its 24 seeds, and all three stories now check the key too. Holding back `Expired` hides the time, as holding back `Time` does. |
| The feed's seed judge | Right. Only the last catch-up is eased, and only for graves that live under a minute, which is the least in a real ring. Every reply is still judged. Its followers also avoid the cursor that is used twice, which has its own test and row. |
| Trail sizes, in the core's rules/apply/tests.rs | Stricter. Sizes at rest fell, and a new worst case is held to exactly 50 bytes. A busy record's 496 bytes became 498, which is not at rest. |
| `waiting_spans` | Stricter. Every seat must vote, and only the substitute may lack its copy. |
| The judge of a cache's end | New, and right. It skips the life of a day, which caches.rs covers. |
| `internet-retries` | Its lines were widened tenfold after it failed, and the first form is back as `internet-retries-narrow`. That and `internet-orderers-replaced` are known issues which have left ranges unsettled. `--known-issues` rightly excuses no such failure, so either can fail it. |
| crates/net/tests/addresses.sh | Right. A member with relays keeps its ranges. |
| `check_ticks_kept` | The same two bounds. The new samples may fall by design. |
| Versions and values pair up | Stricter. A recovery excuses nothing now. |
| abandoned.rs, old_disks.rs, absences.rs and last_copies.rs | As strict or stricter. |
| The fault suite's `check_location`, `founder-second-archive` and `upgrade-revocations` | As exact. The added steps are those of the changelog. |
| The commands' tests of proxies and late writes | Right. A write with a key may get its first answer, and each still checks the stored value. proxies.rs keeps nodes that take no keys. |
| The model | No earlier scenario's bounds fell. A deposed owner may apply a tagged write twice to its own copy, but what clients are shown is judged. |

### Restored since

The lateness judge follows resends, the audit demands that short-lived graves go, the stories of 0.3.0 run without trails, the feed's two stories end with `finish`, and the two reverted
owners without trails are expected failures again. Filing a resend under its first attempt alone blamed a thawed owner for a late copy, so the judge goes by the machine that got it.
It judges tagged writes again too, by their latest try, and a quarter of the seeds never have trails. The other rows were [taken up later](#the-rest-of-the-weaker-table).

`a-write-names-the-owners-boot` had been caught only by a seed, and with trails none of the first 800 caught it. It has a script now.

## A handoff that was never seen

`internet-handoff-narrow` once failed with "the handoff never reached Seated", and the audit straight afterwards found every range in its place. The scenario asked only the sender whether the receiver had a seat.
Across an internet the sender may be the member that the receiver replaces, and then never names it. The run's final statuses show just that. It now asks every other node, with the same limits and load.

## The tests that changed with pedigrees, lanes and central orderers

### The pedigree model was narrowed rightly (a79aac4e)

In the counterexample, a reverted owner deletes a key and sweeps. A member that has the forgotten put answers the sweep, and the model told the client that the delete was done.
A real owner answers a write in two places only: on votes for accepts (`Proposals::count`), and when a seal is installed (`note_sealed`). Its reads go by the same marks.

So the worry was the seal, which is a sweep too. No scenario had a heard revert, a sweep and a move together. `pedigree-heard-sweep-and-move` has, and is safe in all 1.9 million states.
The scenario that had failed, with two sweeps and a bid, had not been run again. It is now `pedigree-heard-sweeps-and-bid`, and is safe in all 24 million states.

### The others

| test or judge | verdict |
| --- | --- |
| Unknown outcomes in the fault suite (a38058e6) | Too loose: it excused every conditional put. The design needs that only where the condition fails at the next owner. The record must now show a rival write, between the last sign that the condition held and the put's end. |
| Any one orderer, while a better place is awaited (27c908e2) | Right, and kept. Every settling ends in `check_placement`, which demands the exact orderer by the same deadline. That is later only after a reboot or a new position, and then an orderer stays on by design. A stricter first check would catch nothing more, or fail a right ring. |
| A count leaves out reserved keys (9fffbe03) | Right. It is still an equality, so a node that counts one fails. |
| The export's cap (d50ce2ec) | Weaker. It bounds the sum of three equal caps, and lost the one capped node among uncapped owners. That is back, and goes by the bytes that the node sent. |
| `senders_stay_busy` (e85e9a1e) | Stricter: four times the rings, under a lower limit. The measured 7.7 to 7.9 s leave only 0.2 s, so a change of the protocol may fail it by luck. |
| The bad line goes to the orderer (407c3d18) | Right. Limits, loads and seeds are the same, and the fault is again on the path of the writes. |
| Two pedigree clauses (04f86ba5) | Right. Each still needs a counterexample. Their scenarios are long ones, so only `ringkeep-model` shows that they pass with the clause. |
| 34134bb6 | It changes no test. Its "no open bug loses data" has since been corrected. |
| The pipelines (9348de6b) | Stricter. Both former known issues keep their loads, and now check each reply. |
| The rig of `heat.rs` (53263346) | Right. Readers now come from the whole ring, as the figures always assumed, and no assertion changed. |
| Purged graves in the ledger (cf99ef1e) | Right. It excuses only a minority that holds nothing but graves. |

**The restored test of the cap found a bug.** In 6 runs of 35, a node with a cap of 100 KB/s sent up to 2.3 MB during an export of under a second.
My guess was that owners size pages by their own caps, but a member takes at most 1.2 s of its cap that way. Its counters by kind showed the rest to be messages that it passed on for others.
A second export, two seconds later, had none. Why a detour began was not traced; seven rings shared four cores.
Dropping pages there would fail exports across a real cut, and holding them needs a queue. So it is a known issue, and the test counts a node's own messages. It then passed 49 runs of 49.

### The rest of the weaker table

| row | now |
| --- | --- |
| Stories that take trails by default | `clauses`, `old_disks` and `scenarios` run again without trails. One story's put to a cut-off owner then ends unknown, which is a known issue, so it puts twice. |
| Tags under promise 9 | It had been restored. |
| dead_owners.rs | Writes to a dead owner without trails are an expected failure. The slow leaver passes both ways. |
| `forked` | Both stories run with and without trails. |
| lines.sh | Only the closed port may be mere advice. |
| The long write | It demands that an owner took its line for slow. |
| `no_write_to_a_busy_key_fails` | Its histories are still unchecked. With hundreds of puts to one key open at once, the search had not ended after four minutes. |
| `a_ring_at_rest_sends_little`; a closed node in a ring of 0.3.0 | Not restored. |

### Messages that misled

| message | cause and mend |
| --- | --- |
| A newcomer asked for `raise-replicas 3` again | It read the count from its invitation, before its welcome had raised it, and so began as a lone node. It now reads it as it boots. |
| `--ca-file` was advised though given | Every fault of a certificate got that advice. An authority's has its own. |
| `recover --intact` advised adding hosts | It did so for ranges that `--intact` leaves alone anyway. It now says that. |
| `authority retire` and the founder's invitation | Nothing marks that invitation, so the command says that there is one, and where to look. |

### Three clauses have lost their scripts

`a-late-write-keeps-the-higher-stamp`, `an-absent-key-has-the-floor` and `fetch-takes-the-highest-stamp` were listed as caught by scripts. None of those fails without its clause now, in 40 reshuffles.
The model checker catches all three, and the list says so. Why the scripts stopped was not traced.

### From a91052c1 to b18b0dc3

The changes to existing tests were read, and none is weaker. The simulator's operator always keeps keys in doubt, so only scripts reach a recovery that asks, or that sets them aside.
