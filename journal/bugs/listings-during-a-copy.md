# Listings were refused during a copy

**Found by** an independent test of quorums, on real processes. Of three members one was hollow, and another restarted. Gets and puts were served, and listings got 503 until the copy ended.

**Cause.** A page needed a quorum that was in step *now*. What it needs is that nothing in the owner's copy is an earlier owner's unchosen write.

**Fix.** That holds for the rest of a ballot once a quorum has been in step, and from the start for the run that drew the roster up, whose first state a quorum sealed.
The owner's own writes are waited for as before, and so is the round of heartbeats. The model's owner always read by this rule.

**A new owner** whose quorum needs a hollow member had no such proof until the copy ended: its newest copy may hold a write that a later owner would drop.
That was first left open, as sweeping each page to the hollow member "is the copy itself". But the proof is one of each key, and a listing needs it a page at a time.
A waiting page now moves that member's sweeps to its first key, beside the pull, and ends where the swept part does (`listable_part`). So the listing goes at the pace of the copy, and is not refused.
At first those sweeps waited behind the copy for the upload cap, and a page was still refused. They now have half of it, as pages do. The member may be sent some records twice meanwhile.

**Tests.** `listings_go_on_when_a_member_restarts_during_a_copy` and `a_new_owner_lists_keys_long_before_the_copy_that_its_quorum_needs_has_ended` in `crates/sim/tests/bare_quorums.rs`, and the model's `own-read-move-and-restart`.
