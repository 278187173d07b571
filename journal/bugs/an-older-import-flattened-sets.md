# An older import flattened sets

**Found by** an independent test of backups.

**How it showed.** The `import` of 0.3.0 restored each set as the text `{"set_members":[...]}`, and exited 0.

**Cause.** To 0.3.0, a value that is a JSON object is stored as written. Nothing else in a set's line or its manifest differed.

**Fix.** A set's line has `"is_set": true`. Every release refuses a line with a field that it would lose. Exports, changes, undo files, dry runs and `set-aside` now make their lines in one place.

**Not chosen.** A later manifest format would miss pipes, and files without a manifest.

**Cost.** The commands of 0.4.0 refuse such lines too. Exports that 0.4.0 made still lack the field.

**Test.** `an_exported_set_has_a_field_that_plain_records_lack`.
