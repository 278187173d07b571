# `ringkeep host` stopped all its nodes, on SIGHUP and after an upgrade

**Found by** an independent test of storage and operations.

**How it showed.** SIGHUP, which the manual gives for reading tokens again, killed the host and its nodes. And once the program file had
been replaced, one node's crash stopped all the others.

**Cause.** Only `node` caught SIGHUP. The host asked for its own path at each start, which by then ended in " (deleted)", and any failure to start one node ended the fleet.

**Fix.** The host passes SIGHUP on. It notes its path at the start, so a restarted node runs the new program. A failed start counts as that node's crash.
`dev` still ends on SIGHUP, since it should go with its terminal.

**Cost.** None.

**Tests.** The last two in crates/cli/tests/node/fleets.rs.
