# Links were taken for the files that they lead to

**Found by** independent tests. `erase --archive` replaced a link with a clean copy, left the value on the other disk, and exited 0. A node renamed the link to its damaged store, and made the new one on the disk that the store had been moved off.

**Cause.** A rename or a removal acts on the link. Every such call in the programs was then read:

| what was moved and linked to | what happened | now |
| --- | --- | --- |
| An archive's file | As above | The draft is made beside the target, and replaces that. A target that is missing or can't be written stops `erase` before it deletes a key. |
| An archive's cursor or index, or a checkpoint | The link was replaced. The target went stale, and a run that named it would undo edits. The two names had two locks. | The target is locked, replaced and removed. |
| `FILE.partial` | The link took the backup's place, and led to a file that looks unfinished. | It is refused, as `FILE` was. So is `FILE.manifest`. |
| A file of changes | Its base was sought only beside the target, so the chain was broken, and the base could be replaced. | It is sought beside the link too. |
| A base | `export` advised naming the target, beside which nothing shows the changes that need it. | It names those changes. |
| A node's store | Besides the above, the room of the wrong disk was judged, and held in reserve. Discarding the damaged store removed only the link, so its values stayed for good, out of an erasure's reach. | The link stays. Drafts, damaged stores and the reserve lie beside its target, and that disk is measured. A target that is missing is named. |
| A damaged store, which 0.5.0 may have left as a link | Only the link was removed. | It stays, and erasures reach it. The target may be a disk's root, with other files, so only a person deletes it. |
| A key | The next save put the private key back on the disk that it had been moved off. | The target is replaced. |

To refuse a linked store at the start would be less code. But such nodes work today, and an unattended upgrade would stop them.

The first fix always worked beside the target. An independent test of it made the folder above read-only, as `sudo mv` or a unit's `ReadWritePaths` does. That node lost its reserve unannounced, and stayed down after damage, where 0.5.0 had mended itself.
So the node now first asks whether the target can be renamed. If not, it does as 0.5.0 did, but warns, and keeps the link to the damaged store (`a_link_stands_for_a_store_that_cannot_be_renamed`).

**Hard links** are left as they are. A second name, as `cp -al` makes, is a backup, and those are out of an erasure's reach.
Erasing in place would reach them, and need no room. But a crash or a reader could then meet half a value, which `revert` would put back.

**Tests.** `a_file_that_was_moved_and_linked_to_is_erased_where_it_is`, `a_checkpoint_that_was_moved_and_linked_to_stays_where_it_is`, `a_chain_holds_together_when_a_file_is_moved_and_linked_to`, `an_unfinished_export_behind_a_link_takes_no_backups_place`, `a_key_behind_a_link_is_saved_where_it_is`, and `a_store_behind_a_link_is_set_aside_rescued_and_discarded_on_its_own_disk` with the two after it.
