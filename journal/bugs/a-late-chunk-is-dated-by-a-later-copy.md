# A late chunk was dated by a later copy

It was a wrong answer, after a recovery that may lose writes.

**Found by** the last campaign of the simulator: seed 20270114055072, on 5dbdfd0. It has not been tried on real processes.

**How it shows.** With two copies, one member is put back to old disks many times, and the pair stops. `recover` then serves a key's first value, though the other member ran throughout and has the later writes.

**Cause.** An earlier run of the member pulled a chunk, and the network held the reply for 15 s. By then a later run was being copied to. `Puller::handle_chunk` takes any chunk of a span that is missing,
whoever asked for it, and dated its records by the present order. So the old value passed for newer than the survivor's deletion. A sweep would have mended that, but the pair had stopped, and a recovery goes by those dates.

**Wrong guess.** That a copy leaves in place a record which its source has deleted. The trace showed the old value arriving.

**Fix.** A chunk carries its source's stamps: the floor, and the stamp of each record that is above it. They go in the row's `copied_at`. A chunk changes no key whose row is dated later,
so a late one neither replaces nor removes a newer record. That also mends a write from during a copy, which was dated from the copy's start.

| date of a copied row | wrong merges in 200,000, in a toy model of one key |
| --- | --- |
| The receiver's order to copy, as before | 4,709 |
| A counter for each key, which is lost with the tombstone | 3,316 |
| The source's stamp | 0 |

**Weighed and left.** Storing only the chunks that this run asked for would mend this seed, and not a source that is behind. Dropping those whose flight was given up could starve a copy on a slow line.
The source's floor alone dates a recent write too early.

**Cost.** About 25 bytes for each chunk, and as much for each record that was written since the last sweep. A chunk from 0.3.0 has no stamps, and its rows are stored with no date, so they never outrank a member's.

**Test.** `a_late_chunk_neither_replaces_nor_removes_a_record_from_a_later_one`, in `replica/transfer/loose.rs`. The seed passed with the fix. It needs a ring of two copies, so it is not kept.
