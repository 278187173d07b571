# An import that was stopped in its last wait undid the next

**Found by** an independent test of the operator's tools, on real processes behind a proxy, in 2 of 2 runs.

**How it showed.** A batch was held on its way, and stored through a second node. The import printed its summary, and was killed while it waited for the first try to become void.
The corrected file was imported at once, with exit 0, and about half of its keys went back to the first run's values.

**Cause.** The checkpoint, which tells the next run to wait, was removed before that wait.

**Fix.** While a write is in doubt, the finished import saves its checkpoint, and removes it only after the wait. The same command, run again, thus also writes nothing twice.

**Test.** `an_import_that_is_killed_in_its_last_wait_leaves_its_checkpoint`, in `crates/cli/tests/client/against_faults.rs`.
