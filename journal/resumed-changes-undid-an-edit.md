# Resumed changes undid an edit

**Found by** an independent test of the fixes to `import`, on real processes, in 2 of 2 runs. Two of those fixes had caused it.

**A put during the wait.** An import of changes was killed and run again. It compared the ring with its base, waited 15 s for the killed run's writes, and then wrote over a put that had been made meanwhile.
Now it waits first. The test is `changes_undo_no_edit_that_was_made_while_they_waited_*`, in `crates/cli/tests/client/backups.rs`.

**A key that is put back as the base has it. Open.** A key that the first run had added, and that an earlier file deletes, is deleted between the runs. The second run adds it again, and exits 0.
The ring looks just as it does when the restore has been run again from the top, and [leaving such keys out](a-restore-left-out-keys-that-came-back.md) made that restore incomplete, which is worse.
Not tried: having an import of any file of a chain void the checkpoints of the later ones. That would not cover a restore that is run again from another machine.
The test is `known_issue_resumed_changes_write_again_*`.
