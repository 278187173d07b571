# Damage to the last batch passed for a torn write

**Found by** a review of the documented gaps, and shown by a unit test.

**How it showed.** After a power cut, a store whose last acknowledged batch had one bad byte opened as whole, without that batch. So did a cut journal beside a zeroed `witness`.
A member then voted without the write, and a lone node lost it unseen.

**Cause.** The witness was never synced, so a power cut could leave it behind, or as noise. Noise therefore had to pass.

**Fix.** A commit syncs the witness after the journal. It has two pages, which batches take in turn, so a power cut can tear only one, and a witness that names no batch is damage.
Each opening makes it anew. Earlier releases read and write only its first page, which lags by one batch at most, so a store still opens both ways.

**Cost.** A second `fdatasync` for each batch, and 4 KiB. No cheaper way exists: with one sync, its pages reach the disk in any order, so any damage to them is a state that a power cut could have left.

**Tests.** `the_loss_of_the_last_batch_in_a_power_cut_passes_for_no_torn_write` and `a_zeroed_witness_hides_no_cut` (store).
Two tests zeroed the witness to stand for a power cut. They now write the same 16 zeros, as an earlier release's witness. The test of a store's size leaves out the new page.

**What is left.** Damage to two files at once: the last batch, and only that batch's page of the witness.
