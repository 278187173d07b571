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

## When all the old disks had gone

No pulse then came, and nothing was set aside.

**Fix** (`types/restarts.rs`). An owner whose seal needs two or more restarted members puts into the next roster how many batches each one's disk had when its run began. Later rosters hand the last four such seals on, through splits and merges.
The member that missed them compares that with how far it saw the runs come that its own roster seats. If it missed all four and no fellow answers, an earlier one may be forgotten, so it sets its records aside too.

| not chosen | why |
| --- | --- |
| The ancestors' last stamps | A member can't tell a lost write from one that was never chosen, and no promise says a span's highest stamp. |
| To set aside whenever no fellow answers | Any node that returned from a long absence would need an operator. |
| To ask the heirs what they heard | They may have gone too. |

**Tests.** `a_put_is_set_aside_though_*` (three), and `a_member_sets_nothing_aside_when_fellows_that_only_restarted_are_long_gone`. The four tests above now also run with the list crowded out, or it would hide their rules.

**Cost.** Field 9 of a roster, which is optional. Each restart of most of a range's members at once adds about 36 bytes, and 15 for each member, up to four times (calculated). Rolling restarts add nothing.

## What is left

All of it is inside the stated limit on a quorum of old disks.

- The range goes on serving without the put, until an operator imports it (`stated_limit_a_quorum_of_old_disks_*`). To stop it would also stop a range that had just one old disk.
- Three gaps let a put go with nothing set aside. [Each is mended, or shown to have no fix](old-disks-that-left-no-trace.md).
