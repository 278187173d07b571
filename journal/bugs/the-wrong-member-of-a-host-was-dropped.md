# The wrong one of a host's two members was dropped

**Found by** an independent test of the rule that writes wait while a host has two seats, on real processes.

**How it showed.** A member came back empty on another member's host. Among four, puts to its ranges were refused for its whole copy, which that rule had brought about.
Among five, the owner dropped the whole copy and kept the empty one, so one more death left no quorum. That was so before the rule too.

**Cause.** Of two nodes on a host, the plan kept the first in ring order, whatever it held.

**Fix.** A member that is not ready gives way to a ready one on its host. It can be filled as a newcomer afterwards.

**The first try** held for rosters of any size, and 4 of the first 300 seeds failed. One or two members grow before they shrink, and so never moved to a better node of the same host. It now holds from four members up.

**Test.** `of_two_members_on_one_host_the_one_that_lacks_the_records_is_dropped`, in `crates/core/src/replica/owner/claim/plan.rs`. It fails without the fix.
