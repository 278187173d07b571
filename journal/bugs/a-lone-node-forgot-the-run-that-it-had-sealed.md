# A lone node forgot the run that its own seal named

**Found by** the simulator: seed 20270107417450, just before bcb90e3.

**How it showed.** The last node of a ring at R = 1 crashed between a seal and its installation. After a plain restart it was blank, and the range waited for `recover`.

**Cause.** A lone node takes its seat again within the epoch. Being seated everywhere, it then forgot its earlier boots. The seal that it went on to install named one of those.

**Fix.** Boots are kept while a seal on the disk names an earlier run.

**Test.** `with_one_copy_the_last_node_keeps_its_vote_in_a_seal_that_an_earlier_run_left` in crates/sim/tests/sole_copies.rs.
