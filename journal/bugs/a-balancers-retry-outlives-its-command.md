# A balancer's retry left a write that outlived its command

**Found by** an independent test of the fixes to the commands, on real processes. a18be24 has it too.

**How it shows.** nginx stands before two nodes, with `proxy_read_timeout 2s` and its default retry. The first node is paused for 3 s with a put in its socket.
The put exits 0 through the second, and a newer put is acknowledged. The first node wakes inside the fence, and its copy undoes the newer one. With `proxy_next_upstream off` it passes.

**Cause.** crates/client/src/http/doubt.rs took any clear answer for the end of every copy of the request. Here that is the second node's `overdue`, while the copy at the run that the fence names is still valid.

**Fix.** An answer ends the doubt only if it comes from the one run that the fence names. Otherwise the command waits for the fence to pass, a later line of an import waits too,
and a failed condition exits 3, since the other copy may be what made it fail.

**Cost.** A command can't tell a balancer's retry from its first choice. So behind one that spreads a command's requests over nodes, every command that writes takes about 10 s, and `put --if-absent` exits 3 where it exited 5.
An import that spans a node's restart waits as long at its end. A list in `--node`, or a balancer that keeps a client on one node, costs nothing.

**Twice to the same node.** A proxy could also hold a second copy for the node that had answered, or report that copy's 412 or `overdue` for a write that was applied.
Each try now has a random ID beside its fence, and a node answers 504 to a pair that it has seen. It keeps the 65,536 with the latest fences, in about 2 MB, and answers 504 to any earlier one too, so forgetting is safe.

**Tests.** `a_write_that_a_balancer_gave_to_two_nodes_undoes_no_later_one` and `a_second_copy_of_a_write_for_the_same_node_is_void`, in `crates/cli/tests/client/late_writes.rs`,
and `no_write_is_taken_up_twice_however_many_come_between`, in `crates/api/src/http/fence.rs`.

**That fix caused a bug,** which an independent test of it found. A client that sent 66,000 writes with fences ten minutes ahead filled the node's memory of IDs, and every command's write then ended unknown.
Fences over 15 s ahead now get half of the room. That failed the commands' own writes of over 160 KB, whose fences are up to 30 s ahead, as an independent test of the commands showed. So fences over a minute ahead get only a quarter, which halves what such a client may send. A client that keeps 32,768 fences 15 to 60 s ahead still fails those writes, until a minute after it stops. `writes_with_far_fences_leave_room_for_others` shows it.
