# A page of the ring's log could get into an export, which `import` then refused

**Found by** reading.

**Cause.** An owner of 0.3.0 lists the ring's own records, and an entry node of 0.3.0 passes them on. Their keys are too long to import.

**Fix.** `export`, and all that shares its walk, leaves them out. `import` skips such a line of an earlier export, and says so. A plain client of a node of 0.3.0 can still see one.

**Test.** `a_page_of_the_rings_log_that_0_3_0_lists_*`, in crates/cli/tests/client/misreading.rs.
