# A seed admitted on its own notices and clock

**Found by** reading.

**How it showed.** A seed that had just come back admitted with an invitation that was revoked meanwhile. One whose clock was behind took an expired one.

**Fix.** The seed passes the hello on to three members. One that knows of a revocation is believed, and two clocks outvote the seed's. Earlier releases answer it as any hello.

**Not chosen.** Reading the log first, or refusing when nobody answers. A ring that has lost its quorums needs new nodes most, and its last node can't tell that from being cut off.

**Cost.** Two round trips for a join, at most once a second for an invitation at each seed. It is 2 s if the members are silent. The hello has one new optional field.

**What stays.** A seed that reaches nobody [still admits](a-past-members-key-makes-new-nodes.md).

**Tests.** `a_seed_that_was_away_*`, `two_members_clocks_*` and `a_seed_whose_fellows_are_all_silent_still_admits`, in crates/net/tests/transport/membership.rs.
