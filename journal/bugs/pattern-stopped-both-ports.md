# One `SCAN` pattern stopped both ports

**Found by** an independent test of access control.

**How it showed.** With keys of 1,000 bytes and a pattern of 2,043, each `SCAN` stopped both ports for about a second. Beside 64 of them, a get waited 59 s.

**Cause.** A match costs up to the key's length times the pattern's. A whole page was matched without yielding, on the ports' one thread.

**Fix.** A scan yields before each costly match, and after half a second returns the cursor of the first key that it has not matched.
The patterns of `CONFIG GET` have the same bound on their length as those of `SCAN`.

**Considered and left.** Compiling classes, or using a library of regular expressions. `*a?a?a?...` is quadratic in either.

**Cost.** A scan with such a pattern takes more calls.

**Test.** `a_costly_pattern_takes_turns_with_other_clients_and_lists_every_key`, in crates/api/tests/patterns.rs.
