# A stop hid one of two equal pauses

**Found by** reading, and staged in the simulator. All other hosts are frozen while the entry node's process is stopped. Its machine is then frozen for as long, with a write in hand, which later undoes a newer one.

**Cause.** A write loses the time for which no other host had agreed with its node's clock, but a stop of the process was excused.

**Fix.** The excuse is gone, and with it all that kept count of stops. [The earlier runs](../decisions/two-equal-pauses-measured.md) show that every node sees the same after a plain stop, so no narrower rule ends the loss.

**Test.** `two_equal_pauses_begin_no_write_late_though_its_process_was_stopped_in_the_first`, which was a known issue.

**Cost.** A node that wakes from a stop that is longer than a write's time refuses writes, unapplied, until another host has agreed with it: a round trip and 50 ms. That is 9 s of stop for HTTP, and 3 s for the Redis port. `/readyz` [says no meanwhile](a-node-was-ready-before-it-had-caught-up.md).
The promises already allowed that refusal, and two tests that demanded more were changed:

- The fault suite's judge lets a node refuse the writes that it is sent within 1 s of being resumed. Gets, unknown outcomes and other nodes get no excuse.
  It holds after a pause of any length, which is more than needed. A write also loses up to 2 s from before the pause, so the shortest pause that can refuse one is near 1 s. No narrower bound was run, and one that is too tight would fail by chance.
- `a_report_that_nobody_awaits_teaches_no_route` sends a put as its node wakes from 30 s. Its deadline is now 40 s, so the put still has its time.

## A step back that fell short

Another change reshuffled `nodes_of_one_host_that_agree_hide_no_pause_of_the_rest`, and it then undid a newer write in 3 of 24 reshuffles. The hole was old.

Three nodes of one host had run through a pause of the rest. One polled two other hosts and a housemate, and the median was the housemate's time. It stepped back by 1 s of 2.9, and took that for an agreement with another host, since another had answered.
Its next write then lost nothing. A step back now counts as an agreement only if it may have reached some other host's time. The story passed 30 reshuffles of 30.
