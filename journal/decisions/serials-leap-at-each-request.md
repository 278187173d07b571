# Serials leap at each request

## The problem

A run numbers its writes and questions from one counter. Put back with its memory and both clocks, it counted through the same numbers again.
[A review](a-state-replaces-only-its-ancestors.md#attempts-to-refute-it) found that for writes. Listing the counter's users found more, and the simulator showed the first two.

| number | who answers it wrongly |
| --- | --- |
| A write's ID | The owner's session or the key's trail repeats the forgotten write's answer. Otherwise two values share an ETag. |
| A get's tag | Delayed reports for a forgotten get prove a value that has since been replaced. |
| The tags of a batch, a scan, a poll and a question to a hub | A delayed reply, in the same way |
| An owner's sequence numbers and heartbeats | Delayed votes, for the requests that other nodes bring it |

## Options

| option | verdict |
| --- | --- |
| The session keeps a hash of the request, as the review proposed | Exact, but only for writes, and only at owners of this release. Notes, receipts and reports would each need the hash too. |
| Random IDs | Owners of 0.3.0 drop every serial below the sender's lowest open one, so serials must rise. |
| Take the numbers from a clock | The clock goes back too. |
| Leap by a hash of up to 24 bits | A busy gateway would run out of numbers in nine months. |
| **Leap by a hash, within room that grows with time** | Chosen. It changes no message, so it holds beside any release, and for every row above. |

The hash covers the request, its microsecond, the count so far and eight random bytes from the driver.
I first left those bytes out. The test then sent the same get in the same microsecond of both histories, and read the stale value: a state machine can't tell those apart.
Linux reseeds its generator when the hypervisor reports a restore.

A round drew its tag when its first reader came. A reader that joined after the revert thus waited on a tag from before the snapshot. Such a round now draws another as it begins.

## What is left

- It is a matter of chance. A new serial equals a given forgotten one once in 2^32 on a quiet node, and once in 2^16 after minutes at 68,000 requests a second. It must then also be of the same kind, and meet the same owner or key.
- A write whose serial is below the forgotten ones is dropped by their owner and ends as unknown, as before. That lasts until the node has taken about as many requests as it forgot, or is found out.
- The nonces of pulses and time checks still repeated, and were [mended later](first-writes-after-a-restart.md#repeated-nonces).

The model (`crates/model/src/serials.rs`) has four requests and two reverts, and fails without the leap. The core gains about 100 lines and loses none. It has not been shown on real processes.
