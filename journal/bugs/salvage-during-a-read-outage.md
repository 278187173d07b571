# A salvage during a read outage copied nothing, and was never tried again

**Found by** independent tests of storage faults and of the operator's tools, on real processes.

**How it showed.** A store's files gave EIO for eight seconds. The node salvaged no record, `recover` started its ranges empty, and the readable store was then deleted.
One failed `stat` also passed for "not a folder", and `set-aside` printed nothing while the salvage had yet to run.

**Cause.** Salvage took a failed read for a lost page, and told nobody. Several looks at the folder took an error for "no".

**Fix.** Salvage counts its failed reads. It fails, and so is tried again, if it read no row, or if a second pass reads more. A damaged store is deleted only if a salvage
has noted that it read all of it. Looks at the folder pass their errors on, and `set-aside` runs a salvage that is due, or fails.

**Cost.** A node none of whose files can ever be read waits until `store.damaged` is moved away. After a bad sector, `store.damaged` stays until someone deletes it.

**Tests.** `a_salvage_that_can_read_nothing_is_tried_again` and `a_damaged_store_that_was_not_all_read_outlasts_a_repair_and_a_second_damage` (node).
