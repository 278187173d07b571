# A copy of a folder that ran in the same home was never found out

**Found by** an independent test of peers, on real processes.

**How it showed.** A node had a forwarded port, and its folder was started on a second machine in the house too. Both ran on, and up to
11 writes in 10 s ended unknown.

**Cause.** Both announced the router's address and one port. Each took the other's record for an earlier run's, and rose above it. A
challenge would have needed a hairpin.

**Fix.** An earlier run's record does not go on rising. A node that sees one rise at its own IP address has a peer call there. The copy
that gets the call challenges back through that peer, and the usual ruling stops the later one. The messages are not new, so a peer of
any release passes them on.

**Test.** `stops_a_copy_in_one_home` in `crates/net/tests/addresses.sh`.

**Open.** That test first ran in a ring whose peers had all just changed their addresses. It passed once, and then failed in most runs.
Before the renumbering it passed 6 of 6, and after it none. By reading, for ten minutes after a move a node sends to wherever it last heard
a key from (`around_stale_flows`), so it passes a copy's message back to that copy. The test now runs at both points, and is expected to
fail at the second.
