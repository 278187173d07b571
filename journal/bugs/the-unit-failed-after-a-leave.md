# After a leave, the systemd unit failed every 10 s

**Found by** [following the volunteer's guide](../figures/following-the-guides.md) under a running systemd.

**How it showed.** One who left and did not disable the unit had it fail every 10 s after the next boot.

**Cause.** A node refuses a folder that has left, and exited 2 as for any failure, which the unit restarts.

**Fix.** It exits 6, which the unit counts as a success. This was not run under systemd again.

**Test.** `a_node_comes_back_at_a_new_address_after_its_seed_has_left`, in crates/cli/tests/node/restarts.rs, compares the exit code with the unit.
