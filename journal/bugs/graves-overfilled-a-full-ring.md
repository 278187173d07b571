# Deletes of absent keys overfilled a full ring

- **Found by** independent tests of copies and of writes.
- **How it showed.** On full disks of 400 MB, about 390,000 deletes of keys that were not there stopped all three nodes for good. Under `--max-disk 256MiB` the same job grew an empty ring's folders to 520 MiB.
- **Cause.** Such a delete stores a grave, and a failed condition stores a note. Owners let both through on a full ring, and nothing counted them. Graves came far faster than they were purged.
- **Fix.** While a range lacks room, its owner counts what each write adds or frees, trail and row included (`owner/claim/room.rs`). Past 2 MiB, a write that would add more is treated as a put is.
  A delete of a record always passes. What it frees, and each purged grave, is given back.
- **Tests.** `a_full_ring_takes_only_so_many_deletes_of_absent_keys_until_their_graves_go` in the simulator, and `test_deletes_of_absent_keys_leave_room_for_real_ones`, which fails on 0.4.0.
- **Cost.** A full range answers `no_room` to a delete that frees nothing, after some ten thousand of them. The count starts again with each new owner or roster, and an owner of 0.4.0 keeps none.
- **Rejected.** Answering with no grave: a late copy of the delete could then remove a later put. Counting at the members: they can only drop an accept, which leaves it in doubt, and one that lacks a record can't tell its real delete from an idle one.
  Reading the key after the refusal, and answering "absent" from that: it is linearizable, but leaves no trace for the feed, so `revert` could undo that delete, and a keyed delete would have no note. So the refusal stays.
