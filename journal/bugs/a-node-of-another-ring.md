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

No fix is complete. Two rings of a18be24 were loaded alike, and sent the same requests. Their replies had the same headers, and bodies that differed only in versions.
So a proxy that sends questions about the ring to one, and records to another, gives the bytes of a single ring that holds those records. Reading back goes the same way as the records.
A version names the run of the node that took the write, but that is no test of the ring: an export's were made by runs long gone, and behind a balancer a put's is another node's than the one that gave its status.
The only sure rule is to refuse every node of 0.2.0, which would leave no backup or import during an upgrade. It ends when the nodes behind the proxy are upgraded.

**Tests.** `crates/cli/tests/client/other_rings.rs`, and `known_issue_a_proxy_that_sends_only_the_records_*` in `late_writes.rs`.
