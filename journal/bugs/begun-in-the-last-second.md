# Owners began writes in the last second of their time

**Found by** a reading of the driver, and then by an independent test of the core: members that woke 9.2 s after a gateway had taken 20 puts began them all.
No answer was wrong, but a write that begins so late may well end unknown.

**Cause.** The ports work out when a write must begin and when it must be answered. The driver gave the core only the second.

**Fix.** The core takes both. An owner is sent the first, and no attempt starts after it. So a write that could have begun in its last second is now refused as not applied.
The simulator has no ports, and gives its requests one time for both.

**Test.** `an_owner_is_given_only_the_time_in_which_a_write_may_begin` in `crates/core/src/serve/write/tests.rs`.
