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

**After the peers had moved.** That test failed in most runs in a ring whose peers had all just changed their addresses. For ten minutes after
a move, a node sends to whichever port it last heard a key from (`around_stale_flows`), so it passed a copy's message back to that copy.
It now leaves the port alone for 25 s after it has heard one run of a key, another, and the first again. A restart doesn't look like that.
The test runs before and after the renumbering. Its second run only printed its failure, and now fails the script.
