# Growth was declared too soon

**Found by** an independent test of the operator's tools, in two ways.

**How it showed.** `require-version` said that every range had three copies, while a ring of 0.3.0 was still making them. `raise-replicas 3` did the same just after a lone founder had restarted. Those ranges then served nothing, for good.

**Cause.** [`Grown`](../decisions/a-ring-declares-that-it-has-grown.md) was signed if the ring took writes and no range was at risk. Neither counts seats. A range of 0.3.0 takes writes while it grows, and a restarted holder says that it refuses them only once it has a claim.
A range was at risk only if a member was silent, so a roster of one never was.

**Fix.** The walk counts the ranges that lack three members with all their records, and nothing is signed unless there are none. Seats are not enough: a hollow member fetches from the small roster, which `Grown` forbids.
A node of 0.5.0 gives no such count, so through it nothing is signed. A small roster with hosts to grow onto now counts as at risk, which also holds back the command of 0.5.0.

**The same mistake** was in the guard of `raise-replicas`, found by reading. A raise blanks an only copy that 0.3.0 seated, and the guard asked only whether each range was served. It now counts such seats.
My first count was always zero, as its test showed: the walk put each member's latest record in its seat. It now keeps the seat's features.

**Test.** `the_summary_counts_the_ranges_that_have_yet_to_grow`.

**Cost.** Two fields in `/v1/ring`. A ring with a member that is still copying, at R = 3, has to run the command again.
