# A node of another ring was used if it was silent at the start

**Found by** an independent test of backups. With two nodes in `--node`, one of them in another ring and paused at first, `import` stored half
of its records in the wrong ring, and `export` wrote a backup that lacked half. Both exited 0.

**Cause.** The check asked each node for its ring by a request that fell back on the next node, so a silent one passed. `get`, `put` and `delete` made no check.

**Fix.** A node is chosen only once it has named its ring, and a command stops when two have named different ones. Dropping the silent nodes
for the whole run was the simpler rule, but an export of days would then depend on those that were up in its first second. The requests also name the ring
in a header, which the node checks: that covers one address that comes to lead elsewhere.
Nodes of 0.2.0 ignore the header, so a node is also asked again after a failed request or a second's silence.
A proxy can switch with no such break. So a node that checks the header repeats it, and an answer about records that lacks it counts only once the same ring has named itself after it.

**Cost.** With several nodes, one more round trip before the first request, and one after each such break. Through a node of 0.2.0, one more for every request.

**What no command can see.** Such a node's replies about records name no ring, and it takes any write. So the writes under way at a switch land in the wrong ring, though the command exits 3,
and a proxy that switches there and back between two questions goes unnoticed.

**Tests.** `crates/cli/tests/client/other_rings.rs`.
