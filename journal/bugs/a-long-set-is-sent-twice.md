# A long `SET` through a home uplink is sent twice, and then refused

**Found by** [an independent test of long values](../figures/independent-tests-of-the-speed-changes.md), on real processes. 0.5.0 brought it in.

**How it showed.** The ring was idle and sound, and a gateway's uplink was 5 Mbit/s. One client set one value of 1 MB at a time over Redis. The value reached its orderer in 1.7 s of the 4, and was then sent again whole.
After 3.5 s the client got `-TRYAGAIN too few of the key's replicas answered in time`, though no replica was at fault.

| build and line | sets that failed |
| --- | --- |
| 0.4.1 | 0 of 16 |
| 0.5.0 | 10 of 16 |
| 0.5.1 before its changes for speed | 11 of 16 |
| 0.5.1 with most of them | 11 of 16, 12 of 16, 20 of 36 |
| With pauses of 4 s between sets | 2 of the first 5 |
| At 6.5 Mbit/s | 1 of 15 |
| At 10 Mbit/s | None |

**Cause,** from the log and by reading. The orderer answers `Expired` with over 1 s left. It has two ways to know that a write is in time, and both give nothing:

- **By the date.** `RingClock::time_until` takes both clocks' errors off what is left. Each grows by an eleventh of the time since its clock was confirmed, so after 1.7 s on the line no time is certain.
- **By a reading of its own clock.** `Target::expiry` asks for one only if the date has no `error_ms`. A date has that while the error is under half of what is left, which takes no account of the time to send.

`date_again` then sends the whole value once more, and that copy comes too late. By reading, the same befalls HTTP puts and bundles that take about 6 to 8 s to send, and any short `Ringkeep-Timeout`.

**A second cause.** A reading alone did not mend the test's first try. Its trace had `Expired` with a route: the members of a young ring have lately been apart, so their orderer wants the date to name the epoch. That refusal too comes only once the whole value has.

**Fix.** A write that takes over a quarter of its time to send first fetches both, the reading and the route, and is dated as it would have been after those refusals. So no rule changed. While the line's rate is a guess, 2 Mbit/s is assumed.
The other way was to let the orderer keep the value while the write is dated again, which takes a new message and its memory.

**Cost.** A round trip, at most once in 3 s for each range, for a Redis write from about 190 KB and an HTTP one from 560 KB, unless the line is known to be faster.

**Test.** `test_a_long_set_through_a_home_uplink_is_sent_once`, in `tests/test_slow_lines.py`. It counts only that refusal, and only after the gateway has sent the value at least one and a half times.
It tries up to eight new gateways. The first showed the bug in 48 runs of 48, in about 11 s each, 12 of them on two crowded cores. At 10 Mbit/s it passed, in one run.

A first draft kept one gateway, as the finder's case does. On the emulated line only its first set of 12 failed at 5 Mbit/s, and of 11 at 4.5. The finder's line was the kernel's, and the difference is not traced.
At 3.5 Mbit/s all nine failed, eight of them after 2.7 s, which is too soon for a second copy. A reading may not mend those.
