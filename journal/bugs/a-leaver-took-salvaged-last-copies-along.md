# A leaver took salvaged last copies along

**Found by** an independent test of the operator's tools, on real processes, in two runs of three.

**How it showed.** A range was recovered empty while its members were off. One came back damaged, salvaged all, and was too full to be seated. `leave` said "0 records" and exited 0, and no tool would read the folder afterwards.

**Cause.** A leave waited only for seats. Salvaged records have none, and their ranges are first asked after 15 s.

**Fix.** A leave, or a revoked node's, waits until no record is under no slot. By then each is spare, or set aside, which `leave` reports with exit 2.

**Cost.** A leave just after a salvage takes up to 15 s longer, and a second more for each range.

**Test.** `a_node_that_is_not_seated_leaves_only_once_*` in `crates/sim/tests/long_shots/last_copies.rs`.
