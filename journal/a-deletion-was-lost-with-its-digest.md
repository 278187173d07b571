# A deletion was lost with its digest

An independent test of the operator's tools zeroed 20 pages of a store's newest table. `recover` brought 218 deleted keys back, named none, and exited 0. That store was not kept.

A table begins with its slots and digests, and its first records follow. One stretch of damage can take both. An older table then supplies the old digest and the old records, which match, so nothing was suspected.

Salvage knows which keys the damage may have hit. Where a bucket's digest and some of its records are both among them, it now keeps those IDs with the digest as *blind*. Every live key there is in doubt, whatever the stamps say, as the floor may be lost too.
Unmatched buckets' rows and `Shortfall` gain an optional field. An agent of 0.4.0 ignores it.

Damage with no bounds, such as a lost batch or manifest, is left out: it would name every key of the disk. The test is `a_key_whose_deletion_was_lost_together_with_its_digest_is_named`.

On real processes, with ten pages zeroed at the head of the table that had 1,320 graves, 0.4.0 named 4 keys and revived 43 unnamed. This change named 78 and revived 1 unnamed, in one run each. Five earlier set-ups revived none.

**Still open.** One key came back unnamed in each of four more runs, always the same. It and two live neighbours lay within the damage, just before a value of 300 KB, and the keys on both sides were named.
They may have a small bucket of their own. That was not traced.

To repeat it, give a ring of three `k0` to `k2639` of 200 bytes, and `k4100` to `k4279` of 300 KB. Stop one node, and delete the even small keys. Write one more key 90 times with 300 KB, and kill the other two.
Zero the first ten pages of the first table of one's newest run. Start it, the stale node and a newcomer, and recover with `--doubtful set-aside`. `k2444` is served.
