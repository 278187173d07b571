# `GETDEL` destroyed values that it could not return

**Found by** an independent test of the paths of requests, with no fault.

**How it showed.** On lines of 10 Mbit/s, two clients that took values of 1 MiB got `-UNKNOWN` for 14 of 16, which were deleted. A pipeline of 600 on loopback lost up to 478,
and an owner grew by 2 GiB. While one other write was stuck, an owner kept every old value of a `GETSET`. `SET ... GET` was the same.

**Cause.** The write came first, and the only copy of the old value then had to reach the client in time. Nothing made room for it on the owner's line or in the entry node's memory.
Each repeat of the request queued it again, and the owner kept it for more repeats.

**Fix.** The Redis port reads the key first (crates/api/src/swap.rs). It leases memory for a value of over 3,000 bytes, and then writes on condition of that version, so the write's
answer is short. If the read fails or there is no memory, nothing was applied. If a rival wrote in between, it reads again. A short value is swapped in one step as before, so that rivals can't starve it.
This needs nothing of the owner, and so holds while owners run 0.2.0.

**Not chosen.** Having the owner weigh the reply is not enough alone: it knows neither the entry node's downlink nor its memory.

**Cost.** These commands take a read more. Rivals for one long value take turns, and may get `-TRYAGAIN`. So does a pipeline of them that holds 48 MiB unread.
A command that ends `-UNKNOWN` in a crash, or whose connection breaks, still loses its value: only the client can say that it has it.

**Tests.** crates/api/tests/old_values.rs.
