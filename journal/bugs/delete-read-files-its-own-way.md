# `delete --from` deleted other keys than it said

**Found by** independent tests. It ignored `--no-header`, and so deleted nothing. It ignored an undo line's condition, deleted the keys of lines that `import` rejects, and dropped a key's leading byte-order mark.

**Cause.** It had shortcuts through the reader.

**Fix.** A flag of tables, or a header, makes the file a table. JSON lines pass the checks of `import`, and keep their conditions. In a list, a later line that starts with a mark is bad.

**Test.** `the_keys_to_delete_are_those_that_an_import_would_store` and `a_deletion_obeys_the_condition_of_its_line`.
