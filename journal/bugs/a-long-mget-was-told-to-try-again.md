# A long MGET was told to try again, for ever

> Superseded by [A value that no line could carry was told to try again](a-slow-line-was-told-to-try-again.md), as to what is left.

**Found by** a test of other systems' bug reports. An idle ring answered an `MGET` of 60,000 records of 500 bytes with `-TRYAGAIN` in 18 of 18 tries.

**Cause.** Each key was charged 768 bytes until the reply left, so 47 MB of bookkeeping and 30 MB of values passed the 72 MiB that a lease may take. Any lease that could not grow meant "overloaded".
Time had the same fault. With round trips of 130 ms and lines of 10 Mbit/s, 4 s are enough for 3,600 to 15,000 keys, or for 8 values of 1 MiB through a gateway.

| option | verdict |
| --- | --- |
| Stream the reply | A read that fails halfway could no longer fail the command. |
| A fixed limit on the reply | It would refuse replies that 0.4.1 served, or else be passed by the bookkeeping. |
| Give a long read more time while it makes progress | It breaks the deadline, and clients resend after 5 s. |
| Release each key's bookkeeping with its answer, and blame the command only if it alone holds over 64 MiB | Chosen. All that was served still is, and so is the 30 MB reply. |

A command that finds no room now reads no further keys. One that runs out of time is called too long only if keys were still being served in the last tenth of the time to begin them, and 1,000 keys or 1 MiB had been.
A command that waits for one dead range, or a short one under overload, is still told to try again.

**The other port** had no such case: a batch's items fail one by one, so each try gains ground. A test asks for the longest replies of batches, listings and the feed, over HTTP/1.1 and HTTP/2.

**What is left.** Values that a line can't carry even one of by the deadline look like an outage, and get `-TRYAGAIN` or 503.

**Tests.** tests/test_long_requests.py, and `a_long_mget_that_waits_for_one_key_is_not_called_too_long`.
