# A second reading of 0.5.0's changed tests

An independent reading of every change since 0.4.1 (030ce414) to the judges, the fault tests and CI, up to 01c97a4d. It asked whether each is as strict as before.
It read the diffs, and compared the two lists of tests' names. It ran only seed 47004905, on 0.4.1, and the client's tests. So "as strict" is a verdict on the code, and not a run with each fix removed.

## Weaker, and still so

None of these excuses a wrong answer or a loss.

| change | verdict |
| --- | --- |
| `newcomers_that_an_entry_node_has_not_heard_of_take_its_writes` now demands a refusal, and service once the news has come. | The system became less available, to end a late write. The promises' limits say so, and `a_storm_of_joins_costs_no_write` holds the common case. |
| The judge of needless stops excuses one for lost time, for 10 s after two times were told or a node was put back. | Added after 3 seeds of 1,000 failed. It first covered 10 s after any start. It is now narrower, and the fault is an open bug with its own test, `known_issue_neighbours_that_start_on_a_later_time_*`. |
| `internet-retries-narrow` is marked as a known issue. | It runs in CI now, where 2% of its requests may fail. The full suite still excuses none. |
| An office with no labels must refuse writes, in hosts.rs and addresses.sh, where it had to serve. | The rule changed, with an upgrade step. Labelled twins demand service. |
| A member that was off while its invitation was revoked is refused until it is kept. `retire --now` needs a quorum. | Likewise. Both tests gained the safety check that was an expected failure. |
| `no_listing_for_a_new_owner_grows_*` allows 64 keys, not 16, beside a hollow member. | It ran only without trails. The new bound is a sketch's, and far under its 2,000 graves. |
| `one_that_stood_still_just_before_its_snapshot_*` waits 10 s, not 0.1 s. | It no longer meets its case, as such a node now begins a new run. Its clause has a unit test. |
| `a_vote_that_only_an_entry_node_heard_*` passes over seeds whose put fails, and a story of wrong rates over puts that a slow entry node refuses. | Each bounds what it skips: at least 5 of 12 are staged, and only a loss of half a second excuses. |
| Several clauses are no longer caught by their stories, but by a unit test, a seed or the model. | Trails or the new rules hide their removal from those stories. CI still demands a catch for each. |
| The expected failure under a flood moved from real processes to the simulator, and got the Redis port's deadline (2ad4da3b, 3d0ef99b). | 4 s is the deadline that the real test had. Nothing now shows the bug on real processes, so its fix will need a run there. |
| `a_cut_off_node_serves_a_range_that_was_recovered_on_its_side` was an expected failure, and is now an ordinary test. | Nothing was mended: a new ring's timing shifted, and the story stopped showing it. The bug, a refusal, may remain, and has no failing test. |
| The judge allows `cannot_tell` after a recovery to clients that say when they first tried, if an orderer has just changed. | Widened after a seed failed. It stays within the 40 s that docs/api.md gives, so the old judge asked for more than the manual. A bid for any range counts, which is wider than it needs. |

## Found weaker, and mended

| what had gone | now |
| --- | --- |
| The Python client's test under kills waited for each node to catch up, after its first schedule failed. That one did ask for service where the promises allow a refusal. | It has both. In the harsh one calls may stall, and none may fail or be wrong. It passed its first run. |
| Four stories in which guests must refuse writes | Back, on the new rule |
| The four `migrate-*` scenarios, of which two did not mix releases | A stored ring is killed six times under writes as it gets its copies. That is lighter: no gets are judged meanwhile. |
| Any real mixed ring without trails | `upgrade-no-trails`, which at once found writes that stalled for 4 s |
| The story of a forgotten poll compared only nonces. | It delivers the old answer, and the poll must go on. |
| The story of central orderers reckoned both waits from a table. | Real puts must be within an eighth of that. The control is still reckoned. |
| `one_of_the_rest_may_come_back_on_an_old_disk` hid its disk, after it had failed. | The first staging stays too, and demands the put or a refusal. |
| With the replay window, no random seed had a reverted node that was heard at once. | Half do. |
| `an_owner_that_has_stepped_back_*` was restaged with its fix, after it had failed. | It has both stagings. |
| The model of altered disks lost five seats with two hollow. | Back |

## As strict, or stricter

| change | why |
| --- | --- |
| Seed 47004905 is called the judge's fault (db1561f0). | Its trace agrees: a delete at 105.2 s, the purge at 128.5 s, and a second delete at 131.9 s, in a key that the judge takes for unwritten. The judge now lets go at the first member's purge, not a majority's, but has lost its excuse. The story in its place first had every member store the put. It now has a bare majority and a leaver too. |
| The website's archivist tries again after any overlap with the gateway's restart (ef305f6e). | Only if the command reached no node and printed no whole line. The old test of the restart was itself a race. |
| `owner-paused` records its queued puts even after a failure. | The failure still stands, and no longer passes for a wrong answer. |
| The expected failure of HTTP past its limit counts the ring's processor time, not the clock's. | It had passed by chance beside other work. Its rates and its bound are the same. |
| Its editors send 12 batches, not 6. | More load |
| A known issue excuses 2% of requests, not all. Clauses get 256 seeds, not 5,000. An unknown write is recorded before it is judged. | Stricter |
| Scenarios are weighed in cores, tests run under nextest, and pytest runs four files at once. | No test is dropped or tried again. The model's clauses and the known issues run inside other steps. |
| An altered machine may stop for its disk, is crashed when faults end, and is altered only alone. | These bound a new fault, and excuse no other machine. The seeds that have it, up to a quarter, admit fewer old and blank disks. |
| The codec's check allows a repeated preface. The orderer's audit no longer asks for trails. | The same rules, for a new head and for the one kind of ring |
| `reverted-owner-and-restart` no longer assumes that all answer in time. | Stricter |
| Stories of salvage wait 120 s, not 8 s. A leap that the judge of rosters sees counts as one. | Graves take that long to go, where tombstones took 8 s. Any leap still fails the stories that allow none. |
| Stories of reverted owners use `heard()`. One spreads its 200 filler writes over keys. Two screen more, to keep a node ignorant. | They keep their staging and their assertions. |
| `upgrade-switch` and `upgrade-revocations` start from 0.4.1. | They excuse only the nodes that are being shut out, and add a gateway and the barrier. |
| Tests of exports trim the marks. | Other tests cut an export at every byte. |
| Three expected failures are now stated limits, and phpredis's, `revert`'s and a valid table's are ordinary tests. | Their stagings are the same, and the limits or the manual state them. |
| Deleted: mixed rosters and releases, pedigrees, the twist `old-release`, runs without trails, capped tables, the example's own transport. | Their code is gone. The example's cases are the Python client's. |
