# A second damage deleted the first damaged store

**Found by** an independent test of the operator's tools, on real processes, in every run.

**How it showed.** Two of three members died. The third was damaged, salvaged every record, and was damaged again with a cut journal. After `recover`, the node deleted both damaged stores, though the first had every missing record.
The same test packed a damaged store as `store.damaged.tar.gz`, and the node deleted that too.

**Cause.** The mark `salvaged` says that a store's rows are in the next store. It still counted once that store had itself been damaged. And any name that began with `store.damaged` was taken for a damaged store, and deleted if it was no folder.

**Fix.** A node deletes only `store.damaged` itself. Numbered ones stay until a person deletes them, and other names are not its business.

**The earlier stores are read too.** That was first left out, as a second damage years later would have revived every key that was deleted in between. A later review pointed out that such keys can now be named.
An earlier store supplies a row only where the last may have lost all of that key's own, or was cut before its rescue ended. Those keys lie in [blind spots](a-deletion-was-lost-with-its-digest.md), so a recovery names them.
It costs one more reading of the last store, and room for the largest. The tests are `a_second_salvage_*`.

**Cost.** Two damages within one repair leave a folder for a person to delete.

**Tests.** `a_damaged_store_stays_if_the_store_that_it_was_rescued_into_*` and `what_a_person_has_made_of_*` in `crates/node/src/storage/tests.rs`.
