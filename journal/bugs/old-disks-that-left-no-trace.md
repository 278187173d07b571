# Old disks that left no trace

**Found by** a reading of [the fix for the last good member](the-last-good-member-dropped-its-copy.md), and then shown in the simulator. The tests are in `old_disks.rs`.

**How it showed.** Four members of five start on old disks behind a cut, hand their range on, and go. The fifth returns, and purges the only copy of an acknowledged put.

| cause | fix | test that lost the put |
| --- | --- | --- |
| The member saved its fellows' progress only along with other rows. Word that they had synced the last put comes after that put, so an idle disk never saved it, and a restart forgot it. | For 7 s after its own last progress, it saves such word by itself. | `a_put_is_set_aside_though_it_was_the_last_*` |
| Once later restarts had crowded the old disks out of the roster, any fellow's answer ended the doubt, even an emptied disk's. | No answer ends it. | `a_put_is_set_aside_though_the_old_disks_are_forgotten_and_*` |
| By reading: the member guessed that from a full list with nothing that it knew. A merge could leave a known entry, and a split a short list. | The roster says in which spans it has forgotten seals, and up to which epoch. | None; `a_seal_that_a_merge_crowds_out_*` tests the new rule. |

No vote or seal changes, so the model does not either.

**Cost.** Up to three more small batches after a node's last write. A member that missed more than four restarts of most of its fellows sets its records aside, though they may only be stale.
The list is now field 10 of a roster, with an epoch for each seal. No release had field 9.

**Tests that changed.** The four tests of pulses crowd the list out, which now sets records aside by itself. So they also run with heirs that play release 0.4.0.
`a_put_is_set_aside_though_all_the_old_disks_are_gone` now waits a second before the cut heals. In a like story, the destroyed node's last pulse was still on its way, and gave it away.

## What has no fix

| case | why | test |
| --- | --- | --- |
| The backups lack only writes that the member never heard its fellows sync. | A power cut just before those syncs leaves every disk and message the same, and there the put was never acknowledged. | `stated_limit_old_disks_that_lack_only_*` |
| An earlier release draws a roster up, and every old disk is gone. | That release drops the list, so the member hears just what it would if the disks had been true. | `stated_limit_old_disks_that_are_gone_*` |

No rule can tell either from its harmless twin. One could set records aside in both. Then the last node to return from any power cut under load, or from an absence during an upgrade, would wait for an operator.
