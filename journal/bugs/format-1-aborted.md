# One bad bit in a store of format 1 aborted every start

**Found by** the project's own records, and shown by an independent test on real processes.

**How it showed.** "memory allocation of 85899346120 bytes failed", at each start.

**Cause.** fjall allocates by a count in a table's list of contents, before it checks that list's checksum.

**Fix.** The node checks each table's list first, and calls a wrong one damage. Nothing is salvaged from such a store, and it is kept. Other unchecked lengths in fjall
are not ruled out; only a child process would contain them all.

**Test.** `a_wrong_count_in_a_table_of_format_1_is_refused_before_it_is_used` and `a_damaged_store_of_format_1_outlasts_a_repair_whatever_was_salvaged` (node).
