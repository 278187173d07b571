# A killed import undid edits

**Found by** an independent test of the archivist's commands.

**How it showed.** After a kill, a resumed import wrote its last second again, over later edits and deletes.

**Cause.** The checkpoint said only what was done. All else was written blind.

**Fix.** It also says how far the run may read, and has a cursor of the feed from before its first write. A line in doubt is put with `if_absent_since`, or only compared. A key that differs is named and left. SIGHUP stays a kill, since a handler would defeat `nohup`.

**Cost.** A save for each 10,000 records, and up to 5 s for the cursor. Lines in doubt that were never sent are left too, with exit 4, if they replace a record, collect, or have no cursor. A checkpoint of 0.4.0 resumes as before.

**Test.** `crates/cli/tests/client/later_edits.rs`.
