# Held writes flooded the owner's uplink

The simulator's `a_range_settles_under_250_puts_a_second_on_home_lines` found it. In seed 27, alone of 40, a range was still `moving` 45 s after its owner's restart. The other seeds took 10 to 29 s.

## The trace

Each node's claims and spending were read once a second. The owner crashed at 59 s and restarted at 65 s.

| second | the stand-in owner |
| --- | --- |
| 66 to 70 | Has found its line slow, and tries to hand over. Then it finds the line well again, and leads on. |
| 71 | Stores 537 new keys in one second, while four of the six others gain under 20. It sheds 6.3 MB of writes, on a line of 1.25 MB/s. |
| 72 to 78 | Sheds 7.3 MB more. By 73 it has a new ballot, and must fetch each key on which no quorum agrees with it. |
| 78 to 104 | Catches up slowly. From 79 to 88 its list of disputed keys does not shrink. |
| 104 to 110 | Sweeps the members, and has not finished when time is up. |

## The cause

An owner puts a write off if the uplink's queue is over 100 ms. But the budget learned of accepts only when the outbox was emptied. So all writes of one step saw the same short queue, and all began.
Held writes are released in one step, and overdue ones are sent again in one.

The miss was first put down to 1227d0b9, which made each write about 20 bytes longer. That commit did not touch this check.

## The fix

An owner tells the budget of each short accept as it makes it, as sweeps, surveys and entry nodes already did. No format or message changed.
The cost: across the internet, the part of a burst beyond 100 ms of the line is told to come back later, and a burst orders fewer receipts.

`held_writes_begin_only_as_far_as_the_uplink_has_room` holds 500 writes during a bid. Without the fix all begin, which is a second of the line.
All 40 seeds now settle. That alone proves little, since seed 27 takes another course before the flood.

## Still open

- A catch-up counts requests' fetches in its own window, so a steady load on a full line can starve it. Leaving them out did not settle seed 27 by itself, and was not kept. It has no test.
- Why the handover failed was not traced.
- `internet-retries-narrow` has also left a range `moving` too long. It is not known whether the cause is the same.
