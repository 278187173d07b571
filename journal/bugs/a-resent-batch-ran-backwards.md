# A resent batch ran backwards

**Found by** an independent test of the ports. A slow gateway refused a batch's long draft, and stored the final value after it. The next try applied the draft and only replayed the final value.

**Cause.** A key's next write began whatever had become of the one before, and a refusal leaves no note.

**Fix.** In a batch, a keyed item is refused once an earlier write of its key has failed in a way that another try might not (`crates/api/src/endings.rs`).
The first version ended the batch before handing out those refusals, so they had status 0. The test showed that, and the original script did not.

**Cost.** One failed item fails its key's later ones.

**Test.** `a_keyed_item_does_not_overtake_one_that_the_next_try_may_apply`.
