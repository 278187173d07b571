# `leave` reported a leave that was not on disk

**Found by** an independent test of the operator's tools. The second form was a lead from reading the code.

**How it showed.** A leaver that was killed in the 4 s for which it lingers got "has left the ring and stopped", with exit 0. At its next
start it was a member again, and took ranges back. A volunteer who then deleted the folder destroyed a live member.
Also, a node that began a new run in mid-leave, after a freeze or a disk fault, forgot the leave without a word.

**Cause.** The command took a node that had vanished for one that had left, once a status had shown it clear. The folder is marked only
at the end of the lingering. The leave itself lived in the protocol's memory, which a new run starts afresh.

**Fix.** The status has `process.has_left`, which turns true after the folder is marked, and the command exits 0 only once it has seen that.
The node stays 2 s to say so, where it stayed 1 s. The process remembers that it has agreed to leave, and each later run takes the leave up again.
A node of 0.2.0 gives no such word, and is judged as before.

**Considered and left.** Marking the folder when the lingering begins. A seat can still come then, and the node must be able to go back.

**Cost.** A leave takes 1 s longer.

**Tests.** `leave_fails_if_the_node_dies_before_its_leave_is_on_disk` and `a_leave_goes_on_in_the_run_that_follows_lost_time`, in crates/cli/tests/node/leaving.rs.
