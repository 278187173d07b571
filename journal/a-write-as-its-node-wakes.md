# A write that is sent as its node wakes is refused

- **Found by:** The fault suite's [`late-writes`](a-short-backlog-stopped-a-connection.md).
- **How it shows:** A write that comes after a pause, but before the node has run, is refused as overdue. It is not applied.
- **Cause:** The node dates bytes by its last look at the socket, so it can't tell this write from one that waited out the pause.
- **Fix:** The kernel's own timestamps might tell them apart. There was no time to try them. The bug is open.
- **Test:** `known_issue_a_write_that_is_sent_as_its_node_wakes_is_dated_before_the_pause`, in crates/api/src/arrival.rs, marked as expected to fail. It shows the date, and not the refusal that follows.
