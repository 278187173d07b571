# A recovery took the older of two salvaged copies

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A member missed 100 writes, and then it and a fresh member were both salvaged. `recover` listed both copies, exited 0, and served all 100 older values.

**Cause.** Salvage voids a row's stamp, as the promises that went with it are lost. A recovery then gave every such row one and the same stamp, and the tie went to the fullest node.

**Fix.** A void stamp gives no vote, but it still tells when the row was written, so a recovery goes by it (`lent_state` in `replica/member.rs`).
That alone would have failed in any ring that has grown, where most rows were copied and have no stamp. So a copied row now notes where its sweep or its order to copy fell among the owner's writes.

**The same mistake elsewhere.** A salvaged copy outranked a former member's newer one. And beside a stale member that was full, salvaged writes were not read at all.
Every recovery that may lose writes now merges. A full member's floor stands against older records, and for its absent keys too.

**Weighed and left.** Versions order only the writes of one entry node. Beside a full member, spare copies are not listed: they come and go, and a listed copy that goes stops the recovery.

**What stayed,** until [salvage kept deletions](../decisions/a-salvaged-copy-proves-absences.md). Salvage can't tell a deleted key from a lost row, so a key that only a salvaged copy saw deleted comes back. A row that an earlier release copied is still taken to be recent.
An order to copy dates all its rows from its start, so a write from during the copy outranks a later one that was copied.

**Why the deletion can't always be kept.** In one world a key is deleted while member A is down, and B sweeps its tombstone away within 5 s. In another the key is never deleted.
In both, damage takes the pages with the key's row and its bucket's digest. The disks of A and B are then the same, and to drop the key in the first is to drop a record that A has in the second.
Salvaged tombstones would cover only those 5 s, and one whose removal was lost would hide a later record.

To keep tombstones until every member is swept would stretch that only until A is replaced. And no other record helps in full: whatever B stores of the deletion is on the one disk that was damaged, and may be the very page that is lost.

**Not tried.** Where a bucket's digest and its floor survive and match the salvaged rows, they would prove a deletion. They must be of one moment, which salvage doesn't ensure:
it takes each row's last readable state. A later floor over an earlier digest would destroy records.

**Cost.** A copied row is up to 40 bytes longer. It has one more field, and a status has too. Earlier releases skip both.

**Tests.** In crates/sim/tests/long_shots/last_copies.rs, `the_newer_of_two_salvaged_copies_is_taken_whether_each_was_written_or_copied`, the two `salvaged_writes_are_taken_*`,
and `salvaged_records_undo_no_later_put_or_delete_that_a_full_member_has`.
