# A node of another ring was used if it was silent at the start

**Found by** an independent test of backups. With two nodes in `--node`, one of them in another ring and paused at first, `import` stored half
of its records in the wrong ring, and `export` wrote a backup that lacked half. Both exited 0.

**Cause.** The check asked each node for its ring by a request that fell back on the next node, so a silent one passed. `get`, `put` and `delete` made no check.

**Fix.** A node is chosen only once it has named its ring, and a command stops when two have named different ones. Dropping the silent nodes
for the whole run was the simpler rule, but an export of days would then depend on those that were up in its first second. The requests also name the ring
in a header, which the node checks: that covers one address that comes to lead elsewhere.
Nodes of 0.2.0 ignore the header, so a node is also asked again after a failed request or a second's silence.

**Cost.** With several nodes, one more round trip before the first request, and one after each such break. A proxy that switches to a ring of 0.2.0 with no break still goes unnoticed.

**Tests.** `crates/cli/tests/client/other_rings.rs`.
