# A balancer's retry leaves a write that outlives its command

**Open.** No fix has been tried.

**Found by** an independent test of the fixes to the commands, on real processes. a18be24 has it too.

**How it shows.** nginx stands before two nodes, with `proxy_read_timeout 2s` and its default retry. The first node is paused for 3 s with a put in its socket.
The put exits 0 through the second, and a newer put is acknowledged. The first node wakes inside the fence, and its copy undoes the newer one. With `proxy_next_upstream off` it passes.

**Cause.** crates/client/src/http/doubt.rs takes any clear answer for the end of every copy of the request. Here that is the second node's `overdue`, while the copy at the run that the fence names is still valid.

**A fix must** keep the doubt until the fence has passed, whenever the run that answers is not the only one that the fence names.

**Test.** None yet.
