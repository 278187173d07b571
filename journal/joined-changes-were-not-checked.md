# Changes that were joined to an export were not checked

**Found by** reading.

**How it showed.** `cat full tuesday | ringkeep import`, with Monday's changes left out, exited 0 with a note.

**Cause.** Only the first record decides whether input needs a base, and a pipe has no manifests.

**Fix, in part.** If the input begins with a whole export, each `changed` line must have an earlier line with its key. Otherwise `import` names it and exits 4. Every line is still stored.

**Cost.** Up to 16 MiB, for a bit a key. An export that was filtered, or is of another prefix, exits 4 too if the changes name a key that it lacks. `--ignore-base` turns the check off.

**Not chosen.** To refuse all joined changes, or exit 4 for them, would fail the sound `cat full monday tuesday`.

**Still open.** A missing file goes unseen unless it adds a key that a later file changes. If the files share no keys, the input is byte for byte a sound chain.
A key that the missing file deleted and a later one adds could be seen, but needs an exact set of keys.

**Tests.** `changes_that_contradict_the_export_before_them_are_named`, `known_issue_joined_changes_may_lack_a_file_of_other_keys`.
