# `revoke` did not say that it had stopped before the shut-out

**Found by** reading, and shown on real nodes of a18be24.

**How it showed.** `revoke invitation --shut-out-nodes --now` through a node of 0.2.0 exited 2, and said that the node "has taken the order". It had taken only the first of two, and nobody was shut out.

**Cause.** The command stops at a notice that no second node confirms, and the error did not say which that was.

**Fix.** The error names the order that it stopped at, and says that the shut-out was not sent. So it does for a node that is cut off.

**Test.** `a_notice_that_a_node_of_a_release_took_is_not_reported_as_done`, in `crates/cli/tests/client/against_faults.rs`.
