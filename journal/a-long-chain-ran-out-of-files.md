# A long chain could not be restored

**Found by** an independent test of backups: 530 files, under a limit of 1,024 open ones.

**Cause.** Every file of the chain was held open, and `import` held each twice.

**Fix.** Files of changes are opened for each read. They are merged by halves, and not each on top of the last. Raising the limit would only have moved it.

**Cost.** Each file still has a decoder in memory: 5,000 small `.zst` files took 890 MiB, and about a second.

**Test.** `a_chain_may_have_more_files_than_can_be_open`.
