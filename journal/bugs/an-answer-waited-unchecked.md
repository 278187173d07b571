# An answer waited unchecked

> Superseded by [Short replies waited unchecked](short-replies-waited-unchecked.md), as to slow clients.

**Found by** reading. It has not been shown on real processes.

**Cause.** A record was checked against its sum as it reached the entry node. Its answer then waited for the rest of its page, for the port's thread, behind earlier requests for its key, and for its connection's next turn. Bad memory could change it meanwhile.

**Fix.** Both ports take every answer through one function, just before they make a reply of it, and that now checks each record's sum. A read is refused, and can be sent again. A swap has been applied, so its outcome is unknown.

No check is the last. A reply of under 64 KiB that a slow client has yet to read waits unchecked in the port's buffer, and any in those of TLS and the kernel. Only a client could cover that, and the sum is not in the API.

**Cost.** One more SHA-256 of each value that is read. That took 0.22 µs for 100 bytes and 0.6 ms for 1 MiB, in each of three runs of the optimized dev build, on a busy machine with SHA instructions. Boards without them were not measured.

At first that was once for each command. The fault scenario `slow-clients` then failed: its pipelines of a thousand gets of 1 MiB share one read, and the port's thread hashed it for each, for seconds. The first mend checked a shared answer as it was shared out, and took its sum off.

**A review found two gaps.** That shared answer then waited unchecked for its connection's next turn, as a batch of long values and a pipeline of questions about a large set do. And the feed's `replaced` records were never checked. Now each share keeps its sum. A port remembers the last value of 1 KiB or more that it has hashed, by its address, only until it next waits (`Stint`). So a thousand gets that are answered in one go cost one hash, and one that has waited is hashed again.

**An independent test then showed the main wait still open,** on real processes, 9 times of 9. It flipped a bit of a value whose reply waited behind a stuck key, in a Redis pipeline, an `MGET` and an HTTP batch, or for a client that was slow to read. The check came as the answer arrived, and the reply that was made of it had no sum.

A reply now keeps an XXH3 of its values from that moment, and is checked against it as it is encoded. That covers a set's members too, which have no sum of their own, and takes 8 bytes where keeping the record would take over 100.
A value of 64 KiB or more waits in the Redis port's buffer by reference, so it is checked again before its last byte goes. Its connection is closed if it has changed. That makes up to three quick hashes of each value that is read.

**A second test showed the same of slow HTTP clients,** whose bodies the library holds by reference. One of 64 KiB or more now goes in two parts, over either version. Its last byte waits until the library has dropped the rest, and the print still matches. Otherwise the connection is closed, or the stream reset. That costs such a reply one more write, and two quick hashes.
A buffer that merely held its last byte back was the first idea. But the library writes several buffers at once, and might have sent the next reply ahead of that byte.

**Tests.** `tests/test_bad_memory.py`, `a_record_that_has_changed_since_it_was_checked_reaches_no_reply`, `gets_that_share_an_answer_each_keep_its_sum` and `a_stint_hashes_a_shared_record_once…`.
