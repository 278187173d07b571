# An owner's slow wall clock hid that a write was late

**Found by** reading the code, and then shown on real processes by an independent test of request paths. It was a stated gap in promise 4.

**How it showed.** The network held eight puts for 16 s, and their owner's wall clock was 15 s behind. They got 504, newer values were
acknowledged, and the old puts then began 6 s after their deadline, and undid all eight.

**Cause.** An owner took a write's time on the way from the difference of two wall clocks. In one message, a slow clock and a slow network cancel exactly.

**Fix.** An owner begins a write only by a deadline on its own clock. An entry node asks for a reading first, with a get that has expired already,
which every release answers so. It keeps the reading for a minute, allows one part in 64 for drift, and renews it after half a minute of use, so
steady traffic between two nodes never waits. While it waits for a reading the write has not been sent, so a dead owner now more often gives
"not applied" than "unknown". An entry node of 0.2.0 is refused once with a reading, which it already understood.

This made needless all that took waits off a write's estimated time: at relays, in paused sockets, for the disk, for an inquiry, for a long value, and in the send budget.

**What went wrong on the way.**

- Dated writes used to skip the send budget, being rare. With every write dated, a test of three narrow uplinks failed. They now wait like the rest.
- Without the ageing, the budget then sent writes after their deadline, which the simulator's judge caught in three stories. The owner would have refused
  them, but the judge stays as it was: a write that is given up is taken out of the queue.
  At first that was done only for an unknown outcome. An independent run of many seeds then saw a copy leave late once in about a hundred runs of one story.
  Every attempt that ends is now taken out. That story was not rerun on those seeds.
- The ordeal of 60 nodes then failed on its own seed, with 0.117% of one stage's requests over 1 s against a bound of 0.1%; twelve other seeds passed.
  A lost question cost a whole timeout, so it now has a spare copy, as the write has. That took the mean p99 of writes over those seeds from 753 to 722 ms.
  Their count of writes over 1 s did not fall, so that the test now passes is partly chance.
- The stories of dead owners had their entry node write for the first time after the death, which now never reaches the owner. It now writes once before.
- Three more stories went on passing with their clause taken out, as they now held back or lost the question in place of the write. The run of
  mutations showed that. Their entry nodes write once first too.

**Cost.** One more round trip for a write to an owner that its entry node has not written to in the last minute, and for every write that a node of
0.2.0 sends to an upgraded owner. In a large ring that is nearly every write. On 60 simulated nodes across an internet
(`ringkeep-sim scale --nodes 60 --ordeal die,leave,displaced,cut`, seeds 1 to 12), the median write went from 179-232 ms to 234-284, and the p99 from 516-761 to 611-902.

**What stays.** Between two nodes of 0.2.0 the old rule holds. A monotonic clock that runs slower than the allowance stretches a deadline by the difference.

**Tests.** `a_write_is_not_begun_after_a_delay_on_the_way_that_its_owners_wall_clock_hides` in crates/sim/tests/deadlines.rs, and
`a_write_waits_for_a_reading_of_its_owners_clock_and_is_not_in_doubt_meanwhile` in crates/core/src/serve/write/tests.rs.
