# What 0.5.0's first fixes left open

[The known issues](../../docs/known-issues.md) list the open bugs. This is the work that is left besides.

## CI fails

[A flash crowd collapses](a-flash-crowd-collapsed-in-ci.md), probably by the bytes that sums add. Clause removal has not run to its end since the fixes, and `a-lone-node-gains-no-epochs` escaped its recorded script in the last run.

## Losses and wrong answers, which come before any speed work

- Three edits of a stopped node's files, each with an expected failure: a trail's notes, an edit that keeps a digest, and made-up writes that `recover` takes. For the last, a state that only a disk known to be altered has should be named as in doubt.
- Two late writes that are [suspected from reading](../decisions/strangers-are-refused.md). Each needs a story first.
- A clock's [first setting](../bugs/a-newcomer-was-ready-too-soon.md) can lag by an answer's delay, and be vouched for. Stage a restart with answers delayed by 0.9 s and by 3 s.
- `check` does not name a member whose stamps alone were raised, or whose rows were made up as later writes.
- A restarted member's report of a fork now brings a new bid, and no longer a new run. That narrows one detector of reverted owners, and the model was not run again after it.
- An older node could be seated briefly after the switch, if it and an owner that has not heard return at once. The barrier has no model.
- In a table, an unquoted delimiter beside a line break can still store a cut row. `verify` can't tell unnamed parts within eight hours apart. A second reader found no fix for either.
- [The independent test](an-independent-test-of-0.5.0s-first-fixes.md) ended at 9bc19485, before the last changes to the ring's clock. It tried no edits of memory, removed rows or tombstones.

## Promises that were narrowed

- A write is refused if its entry node did not know most of its members. One staged test of newcomers now expects that refusal.
- A freeze of half a second restarts a node, where it took two. A sound node may also restart when its neighbours start on a later time.
- After the switch, revoking an invitation refuses its nodes that were off until the operator keeps them.

## Tests

- The overload that outlasts a crush is [only halved](../bugs/a-crush-behind-relays.md), so a change to the protocol can still fail a seed by chance.
- addresses.sh, `test_a_fence_is_void_*` and `website-rough` each [failed once](../bugs/a-newcomer-was-ready-too-soon.md), and are not mended.
- `upgrade-no-trails` once had [a put refused](../bugs/a-newcomer-was-ready-too-soon.md), untraced. `test_an_archive_and_an_index_*` fails when the feed repeats a delete under another version, as 0.4.1 does too. `test_http_serves_as_much_past_its_limit_as_at_it` can pass by chance, which fails CI.
- About a sixth of the seeds are a real ring, and about ten of CI's scenarios cross an internet. Half of each is the aim.
- crates/sim/known-seeds.txt is empty, so expected failures still search. `RINGKEEP_RECORD=1 cargo nextest run -p ringkeep-sim known_issue` fills it.
- The judge's excuse for `cannot_tell` after a recovery counts a bid for any range, and should count only its own span's.
- A blank member's wait before a break, and the ports' early mark, have no test that fails without them. The clause `a-step-back-may-end-a-cut` has only a unit test.
- A cut-off node's refusal of a recovered range no longer shows in its story, and was not mended.
- The test command has not been run on two cores since it became `cargo nextest`. The Grafana dashboard's queries ran on Prometheus, and it has not been opened in Grafana.

## Costs that were not measured

Sums, prints and the pass after each start cost processor time and about 22 bytes of memory a record. Only the simulator's waits were compared: p99 within 1 ms, and 4% more traffic.

## Code that should go

ring/bridges.rs and election/reunion.rs serve only rings before the switch, and go when 0.4.1 no longer mixes. The ring's clock is not yet one module, and the orderer is still called `owner` in the code.
