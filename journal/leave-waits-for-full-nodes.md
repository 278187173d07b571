# A leave waits for full nodes

- **Found by:** An independent test of recovery, on real processes.
- **How it shows:** `leave` waits without end, and `status` names no problem, when the other nodes are too full to take its ranges or one has just died.
- **Cause:** A full node takes no ranges, but the refusal and the warning pass over only closed nodes.
- **Fix:** See [leaves that never ended](leaves-that-never-ended.md), and [the limit on the wait](leave-waited-for-ever-beside-a-stopped-range.md).
