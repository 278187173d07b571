# A large set held up its node, and passed for a plain value

**Found by** independent tests of sets on real processes.

## Questions about a large set

**How it showed.** While one client pipelined questions about a set of 80,000 members, another's get of another key waited a second. With 100 such connections it waited over 15 s.

**Cause.** Each command decoded the whole set into a list, and `SMEMBERS` then made a reply of 40 bytes for each member. A pipeline's gets of one key share a read, so its answers came all at once,
and the thread that serves every client went through them without a pause.

**Fix.** The count is read from the array's head, and members are walked where they lie. A list is encoded straight into one buffer. A connection's turn ends after 64 KiB of sets.

| one connection's pipeline | took, before and after | another key's longest wait |
| --- | --- | --- |
| 4,000 `SISMEMBER` | 13.6 s, 2.1 s | 0.96 s, 0.14 s |
| 4,000 `SCARD` | 9.0 s, 0.1 s | 0.28 s, under 0.01 s |
| 300 `SMEMBERS` | 2.6 s with 189 refused for want of memory, 1.5 s with 41 | 1.07 s, 0.39 s |

Those are single runs of optimised debug builds, on three nodes of a crowded machine.

**Weighed and not built.** An index for a binary search would change the stored form. A decoded copy for each connection would be memory that no lease covers.

**Left.** `SISMEMBER` is linear. Beside 100 connections that pipeline `SMEMBERS` of 131,000 members, a get still waited 4.9 s. A body of 8 MiB that is all empty members takes about a second to parse.

## Through a gateway of 0.3.0

**How it showed.** For a set of over 3,000 bytes, `HEAD` gave 200, `STRLEN` a length and `TYPE` "string". `GET` was refused, as it should be.

**Cause.** Those three leave a long value where it is, and answer from the members' reports. Only the record was made so that 0.3.0 can't decode it.

**Fix.** A report of a set has the CBOR tag that already hides a tagged write from 0.3.0. `EXISTS` of a long set is now refused there too, as that of a short one was.

**Tests.** `release_0_3_decodes_no_report_of_a_set` (core), and `test_a_pipeline_about_a_large_set_is_answered_in_order` in tests/test_sets.py, which checks the answers and times nothing.
