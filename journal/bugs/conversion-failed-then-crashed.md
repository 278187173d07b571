# A failed sync and a crash turned a sound folder of format 1 into a damaged one

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The folder's sync failed just after `state.json` had been renamed to say format 2. The node deleted its whole copy and began again. Killed then, it lost its votes.

**Cause.** After that failure the node's memory was behind its disk.

**Fix.** Before it converts, the node reads `state.json` again. It costs nothing.

**Test.** `an_upgrade_whose_save_seemed_to_fail_is_not_begun_again` (node).
