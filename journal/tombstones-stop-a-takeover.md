# Tombstones stop a takeover

- **Found by:** An independent test of quorums, on real processes.
- **How it shows:** An owner restarts just after some 280,000 deletes in its range. The range stays unsettled, keeps its tombstones and refuses listings.
- **Cause:** Read from the code, and not traced: the listing that a new owner asks for holds every tombstone, and so passes the longest packet.
- **Fix:** None was tried. The bug is open.
- **Test:** None yet.
