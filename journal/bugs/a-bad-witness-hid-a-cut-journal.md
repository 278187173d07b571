# One bad bit in the witness hid a cut journal

**Found by** reading the code, and shown by a unit test.

**How it showed.** A store whose journal had lost synced batches opened as whole, if one bit of `witness` was wrong too.

**Cause.** The witness has its number twice. If the two differed it was taken for torn, and said nothing.

**Fix.** Each word that can be a batch's number counts. The journal must end at one of them, or after both. So a bad bit beside a whole journal still costs nothing.

**Still possible.** A witness that is all zeros or noise is just what a power cut may leave, so a cut journal beside it passes. Only a second sync for each batch would tell.
To the ring that is an old disk. [That sync came later](damage-passed-for-a-torn-write.md).

**Test.** `a_flipped_bit_in_the_witness_hides_no_cut_and_harms_no_whole_journal` (store).
