# After an upgrade through a link, `host` restarted no node

**Found by** an independent test of the clients and commands, on real processes.

**How it showed.** `ringkeep` was a link to a versioned file. An upgrade moved the link and removed the file. When a node next died, `host` printed "cannot start a node" at every try.

**Cause.** It noted its own path with the links resolved.

**Fix.** It notes the path that it was started by, looked up in `PATH` if need be, provided that this leads to the running program.

**Cost.** None.

**Test.** `host_restarts_a_node_after_its_program_has_been_replaced_or_its_link_moved`, in crates/cli/tests/node/fleets.rs.
