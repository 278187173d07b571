# A seal waits for a copy

- **Found by:** An independent test of quorums, on real processes.
- **How it shows:** While a new member is being copied to, other members die and one restarts. The range can refuse gets and puts until the copy ends.
- **Cause:** The owner seals to seat the restarted member while it takes the dead for ready. The seal then needs the hollow member, which must first end its copy, and the owner takes no requests meanwhile.
- **Fix:** None was tried. The bug is open.
- **Test:** None. Two simulator stories, with the deaths from 0 to 1 s after the restart, did not show it.
