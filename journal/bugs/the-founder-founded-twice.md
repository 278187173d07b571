# A first day's `state.json` erased records on every replica

**Found by** an independent test of the operator's tools. A copy of the founder's folder from just after `init` was put back over the live one, and about 100 records vanished.

**Cause.** In the stage `founding` a node wrote the ring's first rows into whatever store was there. They replaced the first bucket of the index with an empty one,
so the owner took its records for absent, and swept them away.

**Fix.** The first rows go only into a store that has none.

**Test.** `a_founder_whose_first_day_is_copied_over_its_folder_keeps_its_store` in `crates/cli/tests/node/restarts.rs`.
