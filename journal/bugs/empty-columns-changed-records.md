# Empty columns changed records

**Found by** an independent test of the archivist's commands.

**How it showed.** Empty columns at the end put spaces, quotes or empty strings into records.

**Cause.** They counted when padding and width were judged.

**Fix.** They are left out of both.

**Cost.** With no header, last columns that the first 21 lines leave empty are stored only where filled.

**Test.** `crates/cli/tests/client/misreading.rs`.
