# One part replaced another's backup

**Found by** an independent test of backups: `--part 2/4` to the name of part 1 exited 0, though the guide said that it is refused.

**Cause.** [That was allowed on purpose](a-worse-export-replaced-a-backup.md), for scripts that reuse a name. So was another prefix.

**Fix.** One rule takes the place of two: the new scope must cover the old one.

**Cost.** Such scripts need `--allow-shrink`. One of the project's tests was such a script, and now names each part's file.

**Test.** `only_an_export_that_covers_a_backup_replaces_it`.
