# A takeover stopped the copy

**Found by** an independent test of quorums, on real processes. An owner died while 200,000 records were being copied, and the copy and listings stood still for 30 to 98 s.

**Cause.** The new owner went by the first quorum of digests. A hollow member's differs everywhere, so every key was listed. No `Fill` was sent meanwhile, and the job lapsed.

**Fix.** If only hollow members differ, and members that are due to answer could agree without them, the owner waits for up to two resends. Where it must list, as with three
seats, it keeps the hollow members pulling meanwhile. Neither changes what counts as a quorum, and a copy has no authority.

**Cost.** Up to three timeouts for each survey, beside a member that has just died unnoticed.

**Tests.** `a_new_owner_goes_by_the_full_members_*` and `a_copy_goes_on_while_*` in `crates/sim/tests/bare_quorums.rs`.
