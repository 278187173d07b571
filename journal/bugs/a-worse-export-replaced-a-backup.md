# An export of keys, changes or a prefix replaced a whole backup

**Found by** an independent test of backups. A backup with no manifest was replaced by its keys alone, with exit 0.

**Cause.** With no manifest only sizes were compared. Anything could replace a file of changes, and scopes were not compared.

**Fix.** The old file's kind comes from its manifest or its first line. Keys and changes replace only their own kind, a narrower scope never replaces a wider, and changes count the records that they lead to. One part may still replace another, as scripts that reuse a name do. ([No longer](one-part-replaced-another.md).)

**Cost.** Those replacements need `--allow-shrink`.

**Test.** `a_backup_is_not_replaced_by_keys_changes_or_a_share_of_it`.
