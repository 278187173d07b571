# A recovery erased the records that it passed over

**Found by** independent tests of recovery and of storage faults, on real processes.

**How it showed.** `recover` exited 0, and a hollow member's whole copy, or another's salvaged writes, were swept down to an older or an empty copy. Nothing was set aside.

**Cause.** Records were set aside only by a member that had missed the recovery altogether. One that took part, or held no slot, let sweeps and copies replace anything.

**Fix.** `replica/aside.rs` has the one rule, and every path that replaces a record goes through it. A recovery's sweeps and copies say which records are in doubt: those
of a hollow or blank member, and all those of a member that it did not read. A salvaged record has a stamp of its own, and is set aside when a range that was ever
recovered replaces or retires it before it counts.

**A wrong guess.** A sweep's seal shows a recovery, which would have needed no new field. But a recovery brings its members into step before it seals.

**Cost.** `Sweep` and `Fill` have one more optional field. Release 0.2.0 skips it, and erases as before. In a range that was once recovered, a later salvage sets aside
records that were merely out of date, as the node can't tell which side of the recovery they are from.

**Tests.** The simulator now demands, after every recovery, that each key's newest record on a running node is served or set aside (`last_copies.rs`).
`long_shots/last_copies.rs` has the stories.
