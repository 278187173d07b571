# A read-only node answered some writes, and did not refuse them

**Found by** an independent test of the clients, on real processes.

**How it showed.** `GETDEL` of a missing key, and `SET ... GET` whose condition failed, got ordinary replies in place of `-NOPERM`. Nothing was written.

**Cause.** Such a command reads first, and ends there if it would change nothing. Only a write met the check of the node's invitation.

**Fix.** A read-only node skips the read, so the write is refused like any other.

**Cost.** None.

**Test.** `a_read_only_node_refuses_a_swap_that_would_change_nothing`, in crates/cli/tests/node/invitations.rs.
