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

**Hard links** are left as they are. A second name, as `cp -al` makes, is a backup, and those are out of an erasure's reach.
Erasing in place would reach them, and need no room. But a crash or a reader could then meet half a value, which `revert` would put back.

**Tests.** `a_file_that_was_moved_and_linked_to_is_erased_where_it_is`, `a_checkpoint_that_was_moved_and_linked_to_stays_where_it_is`, `a_chain_holds_together_when_a_file_is_moved_and_linked_to` and `an_unfinished_export_behind_a_link_takes_no_backups_place`.
