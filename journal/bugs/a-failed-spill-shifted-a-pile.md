# A failed spill shifted a pile's places

**Found by** an independent test of backups, which filled `TMPDIR` during a restore. The resumed import overwrote 92 edits unnamed, and never stored 92 records.

**Cause.** `Pile::spill` took a hand's rows before the write that failed. What was read before an error is still sent, so the pile went out without them, and every later record had too low a place in the checkpoint.

**Fix.** The rows stay until they are written. Sending nothing of such a pile would do too, but a disk that is always too small would then let no run get anywhere.

**The other error paths** between a record and its checkpoint were read. A piece that doesn't read back, a failed save and a failed batch each leave their records among the unstored. One path was wrong with no error at all: [a line that gave way](a-later-line-undid-an-edit.md).

**Test.** `a_pile_whose_spill_has_failed_is_sent_as_the_next_run_makes_it`.
