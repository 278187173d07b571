# A checkpoint of an earlier release was resumed blind

**Found by** reading.

**How it showed.** Lines that a killed run of 0.4.0 had stored after its last save were written again, over later edits.

**Cause.** Such a checkpoint notes neither a reach nor a cursor, and its reach was taken for 0.

**Fix.** All its other lines are in doubt, unless that run stopped with every write answered.

**Cost.** Those lines are only compared and named. `--if-absent` or `--restart` stores them.

**Test.** `an_import_that_a_release_began_is_resumed`.
