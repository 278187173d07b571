# A waking gateway's refusal passed for a dropped request

**Found by** `website-stops`, in 7 runs of 15 on a busy machine. Requests that were sent just after the gateway woke ended `Disconnected`.

**Cause.** The fault was the load tool's. The gateway closes a connection that has fallen behind, with a first `GOAWAY`, a ping, and a last `GOAWAY`. In the six runs that were traced, each such error was `GoAway(NO_ERROR, Remote)`.
The library gives that only to streams past the last one that the server took, which HTTP/2 defines as unprocessed, like `REFUSED_STREAM`. The tool recorded them as having no answer.

**Fix.** It records them as refused, so the checker now also requires that they were not applied. A stream that the server took and did not answer still fails the run. The scenario is an ordinary one, and passed 12 runs of 12.

**A second failure,** in 1 run of the 15. An `export` began just as the gateway was killed, and exited 2 at once, as a command does that finds no node at its start. During the restart the scenario now runs such a command again, if it printed nothing else.

**Test.** `a_goaway_refuses_only_the_streams_past_its_last`, in crates/load/src/load/http2.rs.
