# After a power cut, a clock that had stood still dated every write

**Found by** a reading of [what an earlier fix left](a-slow-clock-dated-writes.md), and shown by an independent test of the operator's tools. One of three nodes was off, and the others lost power for a minute. One had no battery. `revert` then missed 200 writes, and exited 0.

**Cause.** Two clocks of three leave either as the median. With the ring's clock set anew, the orderer chose by the ticks, which show when the power failed. So a clock that stood still always won.

**Fix.** No choice can be right. A right clock beside a stopped one after a minute's outage is the same, on the disks and on the wire, as a fast clock beside a right one after none.
So the orderer still guesses, but each change carries the spread of the clocks as `time_doubt`, until a further clock settles it. `revert` names and leaves a key whose change may be on either side of `--since`. A guess is not handed on to the next orderer as a known dating.

| option | why not |
| --- | --- |
| Take the later clock | A fast clock [would date writes ahead](a-fast-clock-dated-writes-ahead.md) again, and `revert` would undo earlier, sound work. |
| Refuse writes until it is settled | It stops a quorum for a date that few will read. |
| Give no time | Every later `revert` of that writer would doubt the key, whatever its `--since`. |

**Cost.** A field of the trail, of up to 8 bytes, in such records alone. It can take a trail past its 50 bytes. Release 0.5.0 would drop it, so it begins at `require-version 0.5.1`.

**What is left.** The `time` itself may be wrong, by up to its doubt. An archive that began after such a change reads back by ticks, which follow the slower clock, and may not fetch it.

**Tests.** `a_change_says_so_if_nothing_shows_which_clock_dates_it_right` and `test_revert_names_a_change_whose_time_is_in_doubt`.
