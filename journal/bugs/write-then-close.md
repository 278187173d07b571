# A script's write is refused unseen if the node is held up

**Found by** an independent test of the clients. The node's own user sends `SET k v` and closes without reading. If the node is held up for 0.2 s, the write is refused. Nothing was acknowledged.

**Cause.** On a port with no tokens, the node asks the kernel whose the client's socket is. Once the kernel has acknowledged the closing, that socket is a stub with no user.

**Not fixed.** From then on the kernel holds nothing that differs between that client and another account's, so to apply the write would let every account write.
Only keeping the kernel from acknowledging would do. The test that found it tried a socket filter that drops the closing until the connection is accepted, and the kernel refused that to an ordinary user.
A script can read its reply, or send `AUTH` with a token.

**Test.** `known_issue_a_script_that_closes_before_a_busy_node_looks_is_refused` in `crates/api/tests/ports.rs`.
