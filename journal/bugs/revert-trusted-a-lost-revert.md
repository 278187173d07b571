# `revert` trusted a write that a restore had lost

**Found by** an independent test of [the notes that `revert` keeps](a-second-revert-doubted-the-first.md), which caused it. It reverted a vandal, restored the ring from an earlier backup, and had an editor edit the spoilt set and counter.
The next `revert` said "0 in doubt" and exited 0, with the vandal's work in both.

**Cause.** The editor's edit had the revision of the lost write, so the note vouched for it. The `reread` between them was forgotten once the feed had repeated the vandal's state.

**Fix.** A `reread` voids the note of any key that the archive already has. Such a counter is then named, with exit 4, even if the `reread` came before the first run.

**Test.** `an_edit_after_a_restore_does_not_pass_for_an_earlier_runs_write`.
