# Swaps that failed took the room for old values

**Found by** an independent test of the Redis port, on real processes with no fault, in three runs of three.

## How it showed

One pipeline had `GETDEL` of 300 records of 2,500 bytes, and `SET key v NX GET` of 200 keys that held 800 kB. Up to 298 of the `GETDEL`s were applied and got `-UNKNOWN`. The node had their values, and dropped them.

## The cause

The pipeline took every value that a swap returned for one that had been destroyed, and let it past all bounds but the pool's last. A swap whose condition fails destroys nothing and reserves nothing, so those emptied the pool.
A swap of a short value reserved nothing either, and its reply then found no room.

## The fix

One rule: **room for an old value is held before the write, and never asked for after it.**

- Every swap holds 3,000 bytes from when it is parsed, which covers any short value. It is refused, unapplied, if there is no room. A long value had its own lease already.
- Handing that room on, to the reply and then to the output, can't fail while the connection is owed old values. The path that turned such a reply into `-UNKNOWN` is deleted.
- The value of a swap that fails is leased as a get's, and refused with `-TRYAGAIN`.

The same mistake was in the output, where an empty pool closed a connection with old values unsent. HTTP has no swaps.

**It costs** 3 kB for each swap in hand. All connections share 40 MiB for that, so past about 10,000 at once, pipelines wait.

## The test

`swaps_that_fail_take_no_room_from_values_that_others_destroy`, in crates/api/tests/old_values.rs.
