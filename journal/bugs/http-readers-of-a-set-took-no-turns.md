# HTTP readers of one large set took no turns

**Found by** an independent test of the clients. Beside 1,000 connections that each read a set of 30,000 members, other keys' requests took 2.2 to 2.5 s at the median.

**The cause** is that of [the questions about a set](questions-about-a-set-took-no-turns.md), whose fix covered only the Redis port. The gets of one key end together, and each connection then weighed the set and wrote its JSON with no socket polled between.
A batch stood back only after 1 MiB, which one value never passes.

**The fix:** a batch waits for its turn *before* the value that takes it past 64 KiB, and then for each further 1 MiB. So does a page of a set of 64 KiB or more. Both check the record's sum after that wait.

**The test** is `many_connections_take_turns_to_read_one_set_over_http`, in crates/api/tests/patterns.rs. It counts its thread's processor time, and fails without the fix.
In the case that showed it, the median is now 0.01 s.
