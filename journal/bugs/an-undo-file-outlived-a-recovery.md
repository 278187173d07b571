# An undo file outlived a recovery

**Found by** an independent test of the operator's tools.

**How it showed.** After `diff --undo`, a range lost all its members and was recovered empty. Editors put and deleted 49 of the file's keys. `import` brought all back, with exit 0.

**Cause.** Ticks had been ten minutes ahead of the clocks, and the recovery began again from the clocks. So the new deletions lay under the file's ticks.

**Fix.** A line's `if_unwritten_since` names the history of its tick, as a cursor does, and fails in any other. That covers restored disks too.
The lines of `revert`, and those that a resumed import doubts, fail after a recovery only: a restart must not leave 10,000 lines of an import out.

**Not chosen.** Starting a recovered range's ticks further ahead: no bound on the lost ones is known. Refusing every tick from near a recovery: a new undo file would fail too, just when it is wanted.

**Cost.** After a recovery, or a restart of all of a range's members, deleted keys and sets need a new undo file.

**Tests.** `an_undo_file_from_before_a_recovery_revives_nothing_and_a_new_one_does`, `no_key_is_unwritten_since_a_tick_of_another_history`.

At first this [refused two plain uses](a-merge-voided-cursors.md) too.
