# The last good member dropped its copy for a quorum of old disks

**Found by** a review of the stated limits, and then shown in the simulator.

**How it showed.** Four members of five start on old disks behind a cut, and hand their range to newcomers. Three are then destroyed. When the cut healed, the fifth was told to retire, and purged the only copy of an acknowledged put. Nothing was said.

**Cause.** A member doubted a roster only if that very roster seated a run which it had seen on an old disk. A later roster does not.

**Fix** (`replica/rollback/old_runs.rs`). No vote or seal changes, so the model does not either. A copy is only kept for longer, or set aside.

| rule | test that fails without it, in `old_disks.rs` |
| --- | --- |
| A fellow on an old disk casts doubt on whatever follows the rosters that seat its earlier run, if this member missed the seal and two fellows' runs have lost their seats. | `the_last_good_member_keeps_what_*` |
| The doubt is kept on disk. | `the_last_good_member_remembers_*` |
| Another node may find the old disk out first, and its new life hides it. So its pulses say which run was old, and where that began. | `the_last_good_member_hears_of_*` |
| Word to retire may come before any pulse. So the member first asks its fellows. | `the_last_good_member_hears_its_fellows_*` |

The second test was seen to fail only with all doubts taken out. Plain restarts set nothing aside (`a_member_sets_nothing_aside_when_*`).

**Cost.** Such a member takes its new seat or retires one round trip later, or 1 s later if a fellow is silent. If just one disk was old and was found late, the member can't tell, and sets aside records that are only stale.
A pulse has a new optional field, and the store two new rows of `Meta`. Earlier releases ignore them.

**What stays open.**

- The range goes on serving without the put, until an operator imports it (`stated_limit_a_quorum_of_old_disks_*`). To stop it would also stop a range that had just one old disk.
- If every old disk is gone, or silent for that second, nothing is set aside (`known_issue_a_put_is_not_set_aside_if_all_the_old_disks_are_gone`). By reading, the same holds if each has synced past what the member remembers, and restarted again.
  Rosters would have to carry the stamps at which their ancestors ended, through splits, merges and earlier releases, and a member would have to know which of its cells were chosen. That was not tried.
