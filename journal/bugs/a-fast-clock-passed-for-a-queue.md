# A fast clock passed for a queue

**Found by** an independent test of wrong clocks, on real processes. 0.4.1 and 0.5.0 have it too.

**How it showed.** One member's clocks ran 8% fast, as chrony slews them. On an idle ring, puts of 1 MB that this member ordered stalled, and ended with 503 or 504. At 1% fast, 4 of 15 did.

**Cause.** A flow takes each piece's one-way delay, less the least of the last 15 to 30 s, for a queue. A receiver's clock that runs fast adds to that delay without end, so the sender cut its rate again and again.
The flows' model shows it from a drift of 0.2%.

**Fix.** A path also keeps its least delay back, and its least round trip. With steady clocks the two least delays add up to about that round trip. When they fall 6 ms short, the clocks have drifted, and no queue counts for more than it adds to the round trip.

| 10 Mbit/s, round trips of 2 to 300 ms: a copy's Mbit/s | receiver 0.2% fast | 1% | 8.3% | 8.3% slow |
| --- | --- | --- | --- | --- |
| Before | 1.0 to 1.9 | 0.5 | 0.1 | 8.8 to 9.1 |
| **The round trip as a bound, once the clocks have drifted** | 7.9 to 8.4 | 8.1 to 8.4 | 8.2 to 8.4 | 8.8 to 9.1 |
| Always as a bound | 8.1 to 8.5 | 8.1 to 8.4 | 8.2 to 8.5 | 8.8 to 9.1 |
| The round trip alone, once they have drifted by 10 ms | 4.0 to 8.3 | 8.1 to 8.4 | 8.2 to 8.4 | 8.1 to 8.4 |

A bound that always holds made three other tests miss their figures, of jitter, late pieces and a household's share. With the round trip alone, a false sign of drift would let a queue on the way back slow the flow. A bound never adds to a queue.

**Test.** `a_clock_that_is_slewed_does_not_pass_for_a_queue`, in the flows' model. Without the fix, none of its eight values arrives at 8.3%.

**Cost.** 32 bytes for each path.

## A slow clock hid a queue

That fix left the other direction. At 8.3% slow and 300 ms, the uplink's wait was 139 ms at p99, against about 50, as a bound can't add to a queue.
Once the drift is over 0.1 s, which no jitter passes for, the round trip alone now counts. The same test now allows 80 ms, where it allowed 200. It costs such a path what the last row of the table shows.
