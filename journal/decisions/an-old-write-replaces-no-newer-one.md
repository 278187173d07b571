# An old write replaces no newer one

**Problem.** If every clock runs slow, no node can see that a write's deadline has passed. It began late, and undid a write that had been sent after that deadline.

But the newer write is there to see. At half speed or more, it arrived at least half a deadline after the old one, by any of those clocks.

| option | verdict |
| --- | --- |
| Refuse every write in the second half of its time | Not built. It halves all deadlines. |
| Refuse it if the key has changed since | Not built. Old writes that are applied in a row, as a pipeline's or those that waited for a new orderer, would refuse each other. |
| Acknowledge it, as if it had come just before the newer | Not built. Both answers say whether the key existed, and the newer write's may rest on a condition. |
| **Refuse it if the key has had a write that arrived half of its time later** | Chosen. The gap is at least 2 s, half of the Redis port's deadline. |

A record has the time of its last change, so a new orderer can judge too. An orderer remembers the true arrival only of writes that were over 0.25 s old, for a few thousand keys. A prompt write costs one comparison.
A write that changed nothing, as a delete of an absent key, has only its tick. That is never earlier than its time, so it errs towards refusing. There is no new field or message.

## Runs

`slow_clocks_on_every_host_let_no_write_undo_a_newer_one` has rates of 85, 75, 60 and 50%, and deadlines of 10 and 4 s. No put was undone in its 48 runs. At 30% one still is.

**Cost.** A sound write that waits so long, to a busy key, is refused where it was saved. Of 2,450 simulated seeds, two failed promise 9 for that, and passed without the rule. One write had waited 9.6 s in a storm of joins, and one about 7 s behind long values.
Twenty short runs of the fault suite's scenarios of pauses, clocks and retries kept it.

The rule also hid faults of the ring's clock from the stories that look for an undone write. Those now run without it, so they are as strict as before.

## What is left

- At under half speed the loss remains. Any gap leaves some rate, and clocks that stand still are a stated limit. A time daemon can slow Linux by a tenth at most.
- The write may still begin late, if it undoes nothing.
- The time of a change is by the members' wall clocks. If their median leaps ahead between the two writes, the newer seems older. That is by reading.
- A fence's time on its way to the node does not count towards the gap.
