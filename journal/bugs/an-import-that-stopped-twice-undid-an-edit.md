# An import that stopped twice undid an edit

**Found by** reading, and shown by a test of the command against a stand-in node.

**How it shows.** An import stops with a line not stored. The second run stores that line, and stops before it has read as far as the first. The key is edited. The third run overwrites the edit.

**Cause.** `Done::and` dropped a run's work until that run had reached the checkpoint's end, where the hash shows that the input is the same.

**Fix.** A gap that a run has filled is struck off at once. The hashes stay, so another input is still refused.

**Cost.** If the second run was of a pipe with other lines in those gaps, a third with the first's input names those keys and exits 4, where it overwrote them.

**Test.** `a_resumed_import_that_stops_sooner_than_the_first_keeps_its_progress`, in `crates/cli/tests/client/against_faults.rs`.
