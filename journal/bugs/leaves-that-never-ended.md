# Leaves that never ended

**Found by** independent tests of quorums and of the operator's tools, on real processes.

- Two of four nodes ran `leave` at once. Some ranges dropped the one and some the other, so neither was ever free.
- A node left a ring whose other nodes were full, or one of which had just died. It waited for ever, and `status` named no problem.

**Cause.** Hosts were counted once, before news of the other leaver had come, and a full node counted as one that takes ranges.

**Fix.** A leaver counts again every 15 s. If twice in a row the ring can't spare it beside the leavers of lower ID, it opens its intake, and its command exits 2. A revoked node goes on trying.
A leave is refused if one of the node's ranges could reach three hosts only by way of a full node that doesn't hold it. `status` says so whenever a leaver's range lacks hosts.

A leave is not called off for hosts that have died or filled since it began. They may come back, or be full with these very records, and a short cut would cancel every leave.

**Cost.** The node that gives way takes 15 to 30 s to do so, and gets back what it had handed over.

**Tests.** `of_leaves_that_begin_at_once_*` and `a_leave_is_refused_if_*` in `crates/sim/tests/long_shots/leaving.rs`.

## The fix missed one order

A later independent test of the core found the lower ID still waiting, in 3 of 50 rings of four, when the higher began 60 to 80 ms earlier.
Every range dropped the higher one first. Only a leaver that held something gave way, so it went, and the lower took it for a host that had died.

Now a leaver that holds nothing also stays while the ring can't spare it, and gives way like any other. `a_leaver_that_holds_nothing_any_more_*` fails without that.
