# A range that was half recovered looked served

**Found by** the simulator, seed 20270107018999 on 2b156e2, as "a recovery destroys a last copy". Nothing was destroyed: the operator was told too early that the recovery was over,
and the judge looked for the record on a member that had yet to be swept.

**Cause.** A node's status joins neighbouring spans that have the same members, such as the two across zero. It showed the runs of the first roster for both. Once the first was
recovered, the census found a fresh quorum for all of it.

**Fix.** Spans are joined only if their rosters name the same runs. For a moment after a restart, a status may list a range in two parts.

**Test.** `a_range_that_is_half_recovered_is_not_reported_as_served` in crates/sim/tests/long_shots/recovery.rs.
