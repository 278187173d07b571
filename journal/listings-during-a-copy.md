# Listings were refused during a copy

**Found by** an independent test of quorums, on real processes. Of three members one was hollow, and another restarted. Gets and puts were served, and listings got 503 until the copy ended.

**Cause.** A page needed a quorum that was in step *now*. What it needs is that nothing in the owner's copy is an earlier owner's unchosen write.

**Fix.** That holds for the rest of a ballot once a quorum has been in step, and from the start for the run that drew the roster up, whose first state a quorum sealed.
The owner's own writes are waited for as before, and so is the round of heartbeats. The model's owner always read by this rule.

**Still open.** A new owner whose quorum needs a hollow member has no such proof until the copy ends. Its newest copy may hold a write that a later owner would drop.

**Tests.** `listings_go_on_when_a_member_restarts_during_a_copy` in `crates/sim/tests/bare_quorums.rs`, and the model's `own-read-move-and-restart`.
