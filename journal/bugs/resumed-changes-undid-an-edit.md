# Resumed changes undid an edit

**Found by** an independent test of the fixes to `import`, on real processes, in 2 of 2 runs. Two of those fixes had caused it.

**A put during the wait.** An import of changes was killed and run again. It compared the ring with its base, waited 15 s for the killed run's writes, and then wrote over a put that had been made meanwhile.
Now it waits first. The test is `changes_undo_no_edit_that_was_made_while_they_waited_*`, in `crates/cli/tests/client/backups.rs`.

**A key that is put back as the base has it.** A key that the first run had added, and that an earlier file deletes, was deleted between the runs. The second run added it again, and exited 0.
The ring looks just as it does when the restore has been run again from the top, and [leaving such keys out](a-restore-left-out-keys-that-came-back.md) made that restore incomplete.

So the commands tell each other. An import of changes leaves an empty flag file for its base in the state folder, and an import of that base fills it when it ends.
Only the run that finds it filled writes stored lines again. Any other names the keys that differ, and exits 4.

**Not chosen.** Having the base's import void the checkpoint deletes more code. But the changes then start over, and overwrite later edits of the keys that they added, which
`resumed_changes_leave_the_records_that_they_added_*` forbids.

**Cost.** If the base was imported again from another machine, account or path, or through a pipe, or if the run that follows it is interrupted too, the changes end with exit 4 and must be imported once more.

**Tests.** `resumed_changes_leave_a_key_that_was_put_back_as_their_base_has_it` and `changes_are_written_again_only_by_the_run_that_follows_their_base`.

**Two bugs of the flag,** from an independent test of it. Both made a restore from the top exit 4 with its changes left out. Two files of changes to one base shared a flag, and the first took the second's:
each pair now has its own (`other_changes_to_the_same_base_leave_*`). And a run that was stopped in its last wait kept its checkpoint, but had dropped its flag: it now keeps both. Only the finder's script shows the second.
