# A short Redis pipeline is answered at twice its deadline

**Open.** There was no time for a fix or a test.

**Found by** an independent check of clients' records, 2 of 2 runs.

**How it shows.** A connection has read values of 1 MiB. Its node is cut off, and the client sends 14 short gets and puts of one key. About ten are refused after 3.9 s,
and the rest after 7.8 s. No answer is wrong. With short values all end at 3.9 s.

**Cause, from reading.** The sequencer narrows its window by the recent size of values, so parsing stops after about eight commands. A read's time starts when it is parsed
(api/src/resp/connection.rs), and the replies to writes wait behind it.

**To try.** Date a read from its arrival while the ring refuses.
