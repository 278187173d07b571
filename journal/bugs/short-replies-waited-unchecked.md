# Short replies waited unchecked for a slow client

**Found by** reading what was left of [an answer that waited unchecked](an-answer-waited-unchecked.md), and shown on real processes by changing a gateway's memory.

**How it showed.** A client asked for a value of 60,000 bytes 200 times, and was slow to read. A digit was changed in the gateway meanwhile, and the client got it.

**Cause.** Only replies of 64 KiB or more were checked as they left, by holding their last byte back. That costs a second write, which is too much for a short one.

**Fix.** The check moved from the reply to the socket. Whatever a write leaves behind is summed, in pieces of 64 KiB, and each piece is checked just before it goes (`crates/api/src/outflow.rs`). A reply that the socket takes at once has not waited, and costs nothing.
That serves the Redis port's buffer and both HTTP libraries', so HTTP's bodies no longer go in two parts. A body that waits for a window of HTTP/2 has not reached a socket. It is checked once the library has framed it, before the frames are sent.

| option | why not |
| --- | --- |
| One hash of all that waits | It would be made again at each write, so a slow reader of 8 MiB would cost gigabytes of hashing. |
| A hash for each reply | A million `+OK` would take ten times their bytes. A CRC can be carried on, so new replies join the last piece. |
| The same sums for the Redis port's long values | A thousand replies may share one, and each would sum it. They keep their one hash. |

## What no node can check

The known issue named TLS's buffers too, wrongly: they hold only sealed records, and the client refuses one that has changed. Bytes that the kernel has taken are out of any program's reach, and TCP's checksum is made only as they leave.
Only the client can cover that, by TLS or by a receipt, which has a CRC of the body.

**Tests.** tests/test_bad_memory.py, for short values on the Redis port and both versions of HTTP, and `bytes_that_wait_are_all_sent_unless_one_has_changed…`.

**Cost.** Two CRCs of each byte that waits, and a write for each piece. Two quick hashes of each body over HTTP/2. A changed reply closes a whole connection of HTTP/2, where it reset one stream.
