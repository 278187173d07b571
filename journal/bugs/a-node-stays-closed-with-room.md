# A node stayed closed for hours after it had room

- **Found by:** Comparing the rule for full disks with promise 11.
- **How it showed:** After its disk had filled on seven days running, a node took no ranges an hour after the room was back.
- **Cause:** Each relapse made the hold four times as long, whether the node or another program had filled the disk.
- **Fix:** The node notes its room when it closes: what its folder takes plus what is free, up to its cap. Shedding doesn't change that sum. Once it is a tenth larger, the hold is 10 s again.
- **Rejected on paper:** Blaming the node if its folder had grown since it opened. It grows back after every shedding, so a nightly backup would still have counted against it.
  And releasing the hold at any gain of room: other programs' files come and go, so a node that overfills its own disk would have moved its ranges back and forth.
- **Cost:** A program that fills and frees the disk often has the node shed and take ranges as often. A node that nearly fills its disk by itself still waits out its hold.
- **Test:** `a_disk_that_another_program_filled_again_and_again_takes_ranges_soon_after_it_has_room`, in crates/node/src/storage/space.rs. Before the fix it was marked as expected to fail.
