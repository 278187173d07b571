# Homes that came back behind one address were cut to three copies

**Found by** a simulated test that was written with [the rule for offices](a-visitor-made-an-office-one-host.md).

**How it showed.** Five members restarted at one public address. Writes were rightly refused, and yet most ranges went down to three copies.

**Cause.** A doubled seat was spared only if its member was in step. After a restart the last to be swept is not, so it was dropped, and a node on a seated host never gets a seat back.

**A wrong guess.** The notes said that owners learn of the moves one at a time. A trace showed all five new addresses at each drop. That way to the same loss exists too, by a unit test, and is closed as well.

**Fix.** On too few hosts, a doubled seat goes only if its member is lost, spent or leaving. And only members that are in step count as hosts for that choice.

**Tests.** `homes_that_are_moved_behind_one_address_keep_their_copies` and `members_that_have_yet_to_answer_are_no_hosts_to_drop_a_copy_for`.
`placement/hosts_model.rs` compares writes, placement and `check` with the documented rule, on every row of up to four nodes. It found no fault.

**What is no fault.** If five homes move hours apart, the ring has four hosts, then three, and then fewer. Promise 8 puts a range on one node of each host "and nowhere else", so it has
four copies, then three, and keeps those three. Each copy that goes is on the host of one that stays, and remains in the cache for a day. To keep its seat would stop writes in a ring of four hosts.
