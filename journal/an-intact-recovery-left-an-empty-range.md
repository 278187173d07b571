# `recover --intact` left an empty range alone

**Open.** The cause is not known, and no fix has been tried.

**Found by** the fault suite's `disk-old-beside-blank`, in its restored first form. It failed once, and then passed 40 of 40 runs that were made to measure how often.

**How it showed.** `check` called the recovery of all three ranges safe, each with one restarted member, one fresh and one blank. `recover --intact` brought two back.
In the third, the restarted member then had no vote, so the command left it alone, and exited 4. No record was lost. That range was a thousandth of the ring, and had no records.

**Where to look.** The member lost its vote there after the other two ranges had been recovered. A node forgets its earlier runs once it is seated again
everywhere (`forget_earlier_runs`, in crates/core/src/replica/rollback/mod.rs). Try a range with no records, and ranges that are recovered one after the other.

**Test.** That scenario, which is unchanged and is not marked as expected to fail. It can fail CI by chance.
