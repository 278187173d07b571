# TLS gave old writes new dates

**Found by** an independent test of the ports. A gateway with TLS was stopped for 30 s. Clients sent writes, timed out and closed. On waking it began them, and undid newer values.

**Cause.** The ports date a request by the socket's latest read. The TLS library reads on until its caller's buffer is full, so the latest read was the close, or a ping, that followed the write.

**Fix.** `ReadByRead` hands over only what one read completed, and a read of no bytes sets no date. That alone leaves a record whose start waited out the pause, as the ports see none of it until its end comes.
So the socket follows the records' bounds, and counts the longest wait of any part. Dating all plaintext by the earliest read was weighed and dropped: it would refuse slow uploads, and every write sent as a node wakes.

**Cost.** A port gets TLS input in smaller pieces. That was not measured.

**Test.** `crates/api/tests/framings/` pauses seven framings, each followed by four things, with TLS and without. The older tests in `deadlines.rs` still run without TLS.
