# Half a value from a pipe

**Found by** an independent test of the archivist's commands.

**How it showed.** It replaced a good value, with exit 0.

**Cause.** An unended line was bad only if its text ended like its key.

**Fix.** It is bad if the key is the last column. Otherwise it is named, and stored only under a missing key.

**Cost.** A whole unended line replaces nothing. A missing key can still get half a value.

**Test.** `crates/cli/tests/client/pipes.rs`.
