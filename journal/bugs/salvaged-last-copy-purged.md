# A node deleted the salvaged records that were a range's last copy

**Found by** independent tests of storage faults and of recovery, on real processes.

**How it showed.** One bit went bad on each member of a range, or on the only one left. Thirty seconds after the salvage the records were purged, and a minute
later `store.damaged` was deleted. `recover` then started the range empty.

**Cause.** Records under no slot counted as spare once the node held any range at all, or was full. `store.damaged` was judged by the ranges that the node held now.
The first order to copy a span also fenced its salvaged records, so they went if that copy was given up. A second damage deleted the first damaged store.

**Fix.** Only records under a fence are purged, and a copy fences only an empty part. That alone would keep salvaged records for ever on a node whose seats had
gone to others. So the node looks each such span up and announces itself to the roster, whose owner retires it once the members are in step
(`transfer/orphans.rs`). It needs no new message, so older owners answer too. `store.damaged` stays while any record is outside the node's ranges, and an earlier one is renamed.

**Cost.** Disk: the records of a range that never comes back stay. A node that is damaged again before it is repaired keeps a store for each time.

**Tests.** `salvaged_records_of_a_lost_range_wait_for_the_operator` (sim, `long_shots/last_copies.rs`). In node,
`a_damaged_store_that_was_not_all_read_outlasts_a_repair_and_a_second_damage` and `a_damaged_store_stays_while_any_salvaged_record_may_lack_its_copies`.
