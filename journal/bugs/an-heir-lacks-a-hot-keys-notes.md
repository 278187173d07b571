# An heir lacks a hot key's notes

**Open.** Two fixes were tried, and neither passed the finder's test.

**Found by** an independent test that checked a record of clients' requests, on real processes.

**How it shows.** Four counters each took a few hundred keyed increments a second, across an emulated internet with 2% loss. After some join, one of them refused fresh idempotency keys for about 40 s, in three runs of three.

**Cause.** A lost accept of a busy key is not sent again, so members have gaps in its notes, and some notes are with the orderer alone. Its word closes a gap only while it is the orderer. After a handover it needs a second.

## Tries

The simulator's story had five copies, 500 keyed puts a second to one key, about 2% loss and a join every 5 s. The real runs were on a crowded machine.

| try | simulated runs with `cannot_tell` | the finder's test |
| --- | --- | --- |
| None | At least 2 of 6 | Failed 3 of 3 |
| An heir leaves an offer unanswered for a timeout, and asks for its gaps. All members ask after 200 ms instead of 2 s. | 2 of 5. With only the first change 2 of 4, and with only the second 3 of 4. | Failed 3 of 3 |
| The heir also refuses a handover that can wait, for up to 20 s. A busy key's questions always go to the orderer too, and are repeated after a timeout instead of 2 s. | 0 of 4 | Failed 2 of 3 |

The second is the commit "Try having an heir fetch its busy keys' notes before it takes over". It passes the known issue's test.
It was taken out, since it holds writes and puts handovers off, and does not end the bug.

**What to try next.** In its traces an heir twice called itself ready with a broken chain. It went by its list of gaps, which by reading drops a gap after two rounds of questions that seem to gain nothing. It should go by the chain that leads to each busy key's record.

**Rejected.** To believe the last orderer for a minute would let a former orderer forge a retry's answer, [as one did](a-liar-had-a-write-applied-twice.md).

**Test.** `known_issue_an_heir_lacks_the_notes_that_only_its_orderer_had`, in `crates/sim/tests/long_shots/idempotency.rs`.
