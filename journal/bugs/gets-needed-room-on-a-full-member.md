# Gets needed room on a full member

- **Found by:** It was among the known issues of 0.4.0, with a story for the simulator.
- **How it showed:** A spent member had missed more than its reserve, and the rest were no quorum without it. Gets of the keys that it lacked were refused.
- **Cause:** Where members differ, the owner answers a get by writing the key again, and the spent member drops that write.
- **Fix:** While its quorum needs a spent member, the owner answers from its own copy, once a quorum has confirmed its ballot, as it does for a page. That is rule 12, which the model's `own-read` scenarios check.
- **Still refused:** A new owner can't do so. All that it sees is one disk with the write and one without. The absent member may have the write, so the older value may be stale. Or it may lack it,
  and later serve the older value together with the spent member, so the newer may be undone. Only a second copy settles that, and there is no room for one.
- **Tests:** `an_owner_whose_quorum_needs_a_spent_member_serves_gets_of_what_that_lacks`, in crates/sim/tests/room.rs, and `known_issue_a_new_owner_beside_a_full_member_serves_no_get_of_what_that_lacks`.
