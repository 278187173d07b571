# Tests that chance could fail

A review of 0.4.0 named the first two.

## `senders_stay_busy_*`

It failed in CI at 81ceaff1, with a mean of 8.103 s against 8.1. The first guess was that longer postmarks had slowed repair.
But ten reshuffles gave 7.59 to 8.10 s, with a mean of 7.83, and 0.4.0 had 7.7 to 7.9. Sixteen repairs were too few for the margin.
The test now averages 64, the first sixteen among them, under the same limit. A second reader found that as strict.

## `no_write_to_a_busy_key_fails_*`

It failed in 1 reshuffle of 150 at 96663eed, where it had in 1 of 24. In that one, a put was applied by an owner that was then replaced. The next owner refused its birth, so it ended unknown.
[That is a listed case](../../docs/internals/resending.md#what-still-ends-unknown), though why the birth was refused was not traced. The test is unchanged.

## A step's time limit

The Rust tests had taken 1,660 s of a step's 30 minutes on a busy machine, so a step now has 45. None had timed out, and no test's own limit changed.
