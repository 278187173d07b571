# One window of writes suited no line

**Found by** two independent tests of the clients, on real processes.

**How it showed.** On lines of 10 Mbit/s, an idle ring refused 25 of a pipeline of 200 values of 30 KB. On lines of 1 Gbit/s with round trips of 250 ms, it refused the tail of a batch of 7.5 MB that 0.2.0 stored in 2 s.

**Cause.** At first nothing counted the bytes of writes in flight. [The first fix](long-values-waited-where-nobody-looked.md) allowed each client 256 KiB, and as much again waiting. On the slow line that is about 1.4 s,
after which a write had too little time left to be admitted. On the long line it is 256 KiB a round trip.

**Fix.** The window follows how long writes take (crates/api/src/write_window.rs). It grows, up to 4 MiB, while they take under 0.3 s or twice the quickest, and otherwise shrinks, to 64 KiB.

**What stays.** A pipeline that the ring can't get through within the writes' deadlines still has the rest refused, as on one key. A write may not begin late, so only its reason could be mended:
one whose time ran out just as its owner was found blamed the replicas, and is now `overdue`.

An idle ring also [still refuses a few of the first values](a-pipeline-loses-its-first-images.md).

**Tests.** `it_opens_on_a_long_fast_line_and_narrows_on_a_slow_one`, in that file, and `a_write_that_came_with_no_time_left_to_begin_blames_no_replica`, in crates/core/src/serve/write/tests.rs.
