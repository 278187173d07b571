# `GETDEL` destroyed a long value that a rival had just put

**Found by** an independent test of [the first fix](a-write-destroyed-the-value-it-could-not-return.md), on real processes.

**How it showed.** A key holds a short value. Between the port's read and its write, another client puts 1 MiB. `GETDEL` or `GETSET` destroyed that
value, and answered `-UNKNOWN`. That took no fault, only lines of 1 Mbit/s and a round trip of 300 ms, and showed for 4 of 4 commands.

**Cause.** `Swap::WritingOverShort` sent the write with no condition on what was read, so that rivals could not starve it.

**Fix.** The write is on condition of the version that was read, and has a new field, `spares_long`, by which the owner waives that condition while
the value is short or absent. Over a long value it is not applied, and the port reads again.

**Not chosen.** The version alone would have let plain puts starve a swap. A new kind of condition can't be read by an owner of 0.2.0, which does skip a new field.

**Cost.** One optional field in a write. While a key's owner runs 0.2.0, rivals take turns for short values too, and may get `-TRYAGAIN`.

**Tests.** `a_long_value_that_is_put_after_the_read_is_returned` and the two after it, in crates/api/tests/old_values.rs.

## What stays: a swap whose answer is lost

`GETDEL` loses its value if it ends `-UNKNOWN`, or its connection breaks. No fix exists within one request and one reply:

- The delete must be saved before the reply is sent, or two clients could be given one value. The reply can then be lost, and the Redis protocol has no receipt and no name by which to ask again.
- On `-UNKNOWN` the port may hold the value, but to return it would say that this client took it. A second try finds the key gone whether this delete or a rival's took it, as a tombstone names no writer.

A get and then `DELIFEQ` gives the client the value first. `a_getdel_whose_answer_is_lost_says_so_and_a_get_before_a_delifeq_keeps_the_value` shows the loss.
