# An answer waited unchecked

**Found by** reading. It has not been shown on real processes.

**Cause.** A record was checked against its sum as it reached the entry node. Its answer then waited for the rest of its page, for the port's thread, behind earlier requests for its key, and for its connection's next turn. Bad memory could change it meanwhile.

**Fix.** Both ports take every answer through one function, just before they make a reply of it, and that now checks each record's sum. A read is refused, and can be sent again. A swap has been applied, so its outcome is unknown.

No check is the last: a reply that has been made still waits for the rest of its batch or command, behind its connection's earlier replies, and in the port's buffer and the kernel's. Only a client could cover that, and the sum is not in the API.

**Cost.** One more SHA-256 of each value that is read. That took 0.22 µs for 100 bytes and 0.6 ms for 1 MiB, in each of three runs of the optimized dev build, on a busy machine with SHA instructions. Boards without them were not measured.

At first that was once for each command. The fault scenario `slow-clients` then failed: its pipelines of a thousand gets of 1 MiB share one read, and the port's thread hashed it for each, for seconds. The first mend checked a shared answer as it was shared out, and took its sum off.

**A review found two gaps.** That shared answer then waited unchecked for its connection's next turn, as a batch of long values and a pipeline of questions about a large set do. And the feed's `replaced` records were never checked. Now each share keeps its sum. A port remembers the last value of 1 KiB or more that it has hashed, by its address, only until it next waits (`Stint`). So a thousand gets that are answered in one go cost one hash, and one that has waited is hashed again.

**Tests.** `a_record_that_has_changed_since_it_was_checked_reaches_no_reply`, `gets_that_share_an_answer_each_keep_its_sum` and `a_stint_hashes_a_shared_record_once…`.
