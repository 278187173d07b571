# An earlier damaged store goes once the ring has its records

**Problem.** After a second damage the first damaged store [stayed for good](../bugs/an-earlier-damaged-store-keeps-deleted-values.md), with values that clients had since deleted.

**Change.** Only a recovery loses acknowledged writes. So the node reads the store's keys, and asks the members of each of their ranges, and of its own. If all are in step on three members or more, and none was ever recovered, the store goes.

| option | verdict |
| --- | --- |
| Remove it with the last store, if each was once read whole | Built before. It lost the only copies of 2,000 records. |
| Ask the ranges near the node, as a leave does | The store may be years old, and its ranges far away by now. Its keys say which they are. |
| Ask the whole ring | One recovery anywhere would keep every such store. |
| Compare each record with the ring's | A key that the ring lacks was deleted, or lost, and the two look the same. |

**What stays**, for a person: a store with records of a range that was ever recovered, even long before; one with set-aside records; one that can't all be read; and one of format 1.

**Tests.** `a_store_that_was_damaged_twice_goes_by_itself_but_not_if_it_may_hold_last_copies`, on real processes, and one for each doubt in `crates/node/src/damage.rs`.

## Only a later recovery keeps it

A second reader found two of those needless.

- **Recoveries.** A status now names each range's latest recovery, and the store's slots name theirs. If they are the same, the range descends from what the store had. A hollow, blank or suspect slot shows nothing.
  Comparing epochs would have needed no new field. But a recovery that knows nothing of the last may draw nearly the same epoch, and a merge hides one behind its neighbour's.
- **Set-aside records.** Salvage already copies them to the live store, so the node only checks that each is there, byte for byte. Copying them again would bring back those that an operator has discarded.

It still stays if it can't all be read, or a recovery came after it. A key that the ring then lacks was deleted or lost, and the two look the same.

**Tests.** That test now has a recovery before the damage, after it, both and neither. `an_earlier_stores_set_aside_records_are_spare_*` is in `crates/node/src/storage/tests.rs`.
