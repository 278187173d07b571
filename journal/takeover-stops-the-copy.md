# A takeover stops a copy

- **Found by:** An independent test of quorums, on real processes.
- **How it shows:** An owner dies while a large range is being copied. The copy and listings can stand still for 30 s to minutes.
- **Cause:** A new owner takes the first quorum of digests. If the hollow member's is among them, it lists the whole range, and orders no copy until that ends.
- **Fix:** None was tried. The bug is open.
- **Test:** None yet.
