# A second damage deleted the first damaged store

**Found by** an independent test of the operator's tools, on real processes, in every run.

**How it showed.** Two of three members died. The third was damaged, salvaged every record, and was damaged again with a cut journal. After `recover`, the node deleted both damaged stores, though the first had every missing record.
The same test packed a damaged store as `store.damaged.tar.gz`, and the node deleted that too.

**Cause.** The mark `salvaged` says that a store's rows are in the next store. It still counted once that store had itself been damaged. And any name that began with `store.damaged` was taken for a damaged store, and deleted if it was no folder.

**Fix.** A node deletes only `store.damaged` itself. Numbered ones stay until a person deletes them, and other names are not its business.

**Weighed, and left out.** Salvaging the earlier stores too, oldest first. With fewer than three copies they are kept for good, so a second damage years later would bring back every key that was deleted in between. docs/internals/storage.md says how to go back to one by hand.

**Cost.** Two damages within one repair leave a folder for a person to delete.

**Tests.** `a_damaged_store_stays_if_the_store_that_it_was_rescued_into_*` and `what_a_person_has_made_of_*` in `crates/node/src/storage/tests.rs`.
