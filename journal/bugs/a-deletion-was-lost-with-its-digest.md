# A deletion was lost with its digest

**Found by** an independent test of the operator's tools, which zeroed 20 pages of a store's newest table. `recover` brought 218 deleted keys back, named none, and exited 0.

**Cause.** A table begins with its slots and digests, and its first records follow, so one stretch of damage can take both. An older table then supplies the old digest and the old records, which match.
A lost batch does the same. A key was named only where something that was left hinted at a deletion.

**A first fix fell short.** It kept the harmed IDs in the row of their bucket's digest, and left out damage with no bounds. Of 1,320 deleted keys, 0.4.0 revived 43 unnamed, and that fix 1, always the same.
By reading, it needed an old digest with a stamp to hang the doubt on, and a bucket that was split off later has none.

**Fix.** The burden is turned round: a damaged copy vouches only for what it can prove.

- The store says which keys' *last* change it has found. It follows the batches' numbers up to the witness. "Unharmed" said less: that a key was as some batch left it.
- The core saves all other spans as [blind spots](../../docs/internals/recovery.md#blind-spots), in a row of their own, and lists them to the agent. The first fix is gone.

Naming every key after any damage to a journal would have been simpler, but one flipped byte would then bury the true doubts. Batches are sorted, so only a lost batch does that.

**Cost.** `recover` asks more often. After a lost batch, witness or manifest, or damage to a store of format 1, it names nearly every key of the copy.
Listings and unmatched digests gain an optional field. An agent of 0.4.0 ignores them, and a store that 0.4.0 salvaged has no blind spots.

**What no rule can name.** If nothing is left of a range on a disk, no record, digest or roster, the disk is that of a node which never held it. It is not listed as a copy, and counts among the missing nodes.

**Tests.** `a_key_whose_deletion_was_lost_with_the_end_of_a_journal_is_named` on real processes, and `a_key_whose_deletion_was_lost_together_with_its_digest_is_named`.
The disk's model now demands that every deleted key that comes back is named, whatever mix of rows is left. The store's test of random harm checks each key that it vouches for.
