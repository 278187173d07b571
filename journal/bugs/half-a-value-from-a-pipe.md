# Half a value from a pipe

**Found by** an independent test of the archivist's commands.

**How it showed.** It replaced a good value, with exit 0.

**Cause.** An unended line was bad only if its text ended like its key.

**Fix.** Such a line is bad, unless it is JSON. A first fix still stored it under a missing key, which left half a value with exit 0.

**Cost.** A sound table with no last line end loses its last row if it is piped, with exit 4. It must be saved first, or piped through `awk 1`.

No reader can avoid that. `1,The Mill` and then the pipe's end is a whole row, and is also what a writer leaves that dies in `1,The Mill on the Floss`. A pipe does not pass its writer's exit status on.
The one rule also catches a cut key that ends in a wide space, which 0.4.0 missed.

**Test.** `crates/cli/tests/client/pipes.rs`.
