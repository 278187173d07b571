# A busy disk dropped the digest of a repair

**Found by** the simulator: seeds 880100024 and 64003061 at 57367827, and 91002982 at 93bbd6b5. A range settled late, or a leave ended late.

**Cause.** A member drops writes while its disk is too far behind, and it dropped sweeps too. A repair sends records with a digest right behind them.
If the first record filled the backlog, the rest and the digest were dropped. The orderer heard nothing, and each record cost a timeout of 6 to 7 s.
Those seeds cap the backlog at 2,000 bytes or less. A real node's cap is 32 MiB, or half of its reserve once its disk is full.

**Fix.** Such a member drops only a sweep that names or brings records. It answers a digest, and if that differs, it holds the answer until its disk has caught up.
An answer at once would have had the orderer send the same records to be dropped again, as fast as its cap allows.

**Test.** `a_member_whose_disk_is_behind_is_mended_without_a_timeout_for_each_record`. Twelve records are mended within 15 s, and were not before.

**Cost.** A member that is behind now spends time on comparing digests.
