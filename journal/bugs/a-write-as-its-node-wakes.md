# A write that was sent as its node woke was refused

**Found by** the fault suite's [`late-writes`](a-short-backlog-stopped-a-connection.md), in 4 of 48 runs. Its judge then excused such writes, and no longer does.

**Cause.** The node dated bytes by its last look at their socket. So a write that came after a pause, but before the node had run, counted as one that had waited the pause out.

| option | verdict |
| --- | --- |
| `SO_TIMESTAMP` | The kernel merges segments and gives them the latest time, so an old write would pass for new. |
| A second process that marks the sockets | A frozen cgroup, a suspend and a swap storm stop it too. It would help only under `SIGSTOP`. |
| A program in the kernel that logs segments | It takes privileges that a node doesn't have. |
| **`TCP_INFO`**: the age of the last segment, and their count | Chosen |

**Fix.** After a pause, a backlog that is too short to have held its sender back is dated by its last segment: all of it if there was only one, and otherwise
its last byte, and so the last request. That age is on a clock that stands still in a suspend, so any time asleep is taken to have followed the segment.
It costs one system call at each mark of a socket that has been read since the last.

**A second cause.** With that alone, 1 of 48 runs still failed, by two writes that were sent after the node had run. One read took them with the backlog before them,
and a read is dated by its first byte. A read now ends where the dates leap.

**What stays.** A pipelined write is still refused if more followed it on its connection before the node ran, unless all that waits came in one segment.
The socket then holds the same bytes, count and age as if that write had come when the pause began, and such a write must be refused.
So is one that comes between the end of a suspend and the node's next look.

**Tests.** `a_write_that_is_sent_as_its_node_wakes_is_begun_and_none_that_waited_before_it` and `a_waking_node_refuses_a_write_that_a_later_segment_follows`, in crates/api/tests/deadlines.rs.
