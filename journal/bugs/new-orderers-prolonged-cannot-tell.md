# Each new orderer prolonged `cannot_tell`

**Found by** an independent test that checked a record of clients' requests, on real processes.

**How it showed.** After a recovery, a node joined or left every 20 s. Up to four fifths of the puts with new idempotency keys were refused for minutes, where the manual says one.

**Cause.** A recovered range takes such a key only once it knows a tick that was closed a tag's life ago. Only samples that were 40 s old already were handed on, so each new orderer began the wait again. A key with a full trail waits for the same.

**Fix.** While the range's past is too early, beats carry up to five younger samples with their ages. A member goes on counting those by its own clock, and starts from them if it bids. Samples from before a recovery are not used.

| rejected | why |
| --- | --- |
| Put them in the handover | An orderer that dies hands nothing over. |
| Put them in the stored bounds | Nobody counts their age there, so each change would lose up to 10 s, and a restart would make an age meaningless. |
| Date the recovery by the ring's clock | That mends no key with a full trail, and a break of the time would void it. |

**Test.** `a_recovered_range_takes_them_after_a_minute_though_its_orderers_come_and_go`, in `crates/sim/tests/long_shots/idempotency.rs`. It also demands the refusal after 30 s.

**Cost.** Up to 70 bytes in each regular beat of such a range. Nodes of 0.5.0 ignore them.
