# A long chain could not be restored

**Found by** an independent test of backups: 530 files, under a limit of 1,024 open ones.

**Cause.** Every file of the chain was held open, and `import` held each twice.

**Fix.** Files of changes are opened for each read. They are merged by halves, and not each on top of the last. Raising the limit would only have moved it.

Each file then still had a decoder in memory: 5,000 small `.zst` files took 890 MiB. A short stretch is now unpacked at once, and its decoder dropped.

**Tests.** `a_chain_may_have_more_files_than_can_be_open` and `a_long_chain_of_short_files_takes_little_memory`.
