# `revoke` succeeds through a ring node that has been cut off

**Found by** an independent test of the fix that has a second node confirm each notice, in 6 of 6 runs.

**How it shows.** One node of four is cut off for 6 s or more. `revoke invitation` through it exits 0. The node is switched off, the cut mends, and the invitation admits a writer.
After a cut of 1 s the command rightly exits 2.

**Cause.** A ring's only node needs no confirmation, and `is_alone` (node/src/driver.rs) holds with no neighbours and no lost peers. A node that finds itself cut off
holds its peers dead without listing them as lost. Every notice goes this way, and so does the check in `authority retire`.

A node of 0.2.0 asks nobody, and its 204 looked like a confirmation.

**Fix.** A node is excused only if it also holds every range, and no roster names another node. A confirmation counts only if it is heard after the request.
The reply now says `confirmed`, and the command fails without that. `authority retire` thus signs nothing through a node of 0.2.0, unless it has `--now`.

**A failed attempt.** Counting the peers that the node remembers also passed the case. But a ring's last node remembers those that have left, and after a restart could confirm nothing.

**Cost.** Through a node of 0.2.0 every such command exits 2 after its first notice, so in a ring of only those it takes that release's command. Two nodes that are cut off together still confirm each other's notices.

**Tests.** `a_node_that_has_lost_sight_of_its_ring_does_not_take_itself_for_all_of_it`, in `crates/cli/tests/node/invitations.rs`, and
`a_notice_that_a_node_of_a_release_took_is_not_reported_as_done`, in `crates/cli/tests/client/against_faults.rs`.
