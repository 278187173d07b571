# A full node dropped its copy at a reboot

- **Found by:** An independent test of copies, on real processes. A reading of [the fix for overfilled disks](copies-ran-past-the-cap.md) found the second form.
- **How it showed:** A node at 75% of its cap was off for 12 s. It got no seat back, deleted 205 MB, and so was open, and pulled it all again. And a node that had declined one large range took no small one for an hour.
- **Cause:** Owners went by one word for the whole node, though whether a copy fits depends on the range, and on what the node has of it.
- **Fix:** An owner asks a full node that would belong in the roster to copy the range (`claim/full_nodes.rs`). The node agrees if the copy fits, and it has four fifths of it or is full only by a refusal. It is then a candidate like any other.
  Until then the owner plans without it, so a node that says nothing, as earlier releases do, holds no repair up. A refused copy no longer puts the purge of its span off.
- **Cost:** One message for each such range and node, at gaps that double from 1 s to 10 minutes, and begin anew when the roster or the neighbours change. A range with no records is not taken back.
- **Tests:** `a_full_node_takes_back_the_ranges_whose_records_it_still_has` and `a_node_that_has_declined_a_large_range_takes_a_small_one`, in crates/sim/tests/room.rs.
