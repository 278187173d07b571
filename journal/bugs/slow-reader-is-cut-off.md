# A slow reader was cut off

**Found by** an independent test of the clients, on real processes.

**How it showed.** A Redis client with megabytes of replies waiting, which read them steadily at 20 KB a second, was cut off after 30 s.

**Cause.** The limit is on one blocked write, and Linux wakes the writer only once a third of the socket's buffer, of up to 4 MB, is free.

**Fix.** Both ports leave at most 256 KiB unsent in the kernel (`TCP_NOTSENT_LOWAT`), so a reader of a few KB a second wakes the writer in time.

**Cost.** What the kernel held now waits in the node, and counts against its memory for clients.

**Test.** `a_reader_of_20_kb_a_second_unblocks_its_writer_in_time`, in crates/api/src/server.rs.
