# A node stays closed for hours after it has room

- **Found by:** Comparing the rule for full disks with promise 11.
- **How it shows:** After its disk has filled on seven days running, a node takes no ranges an hour after the room is back.
- **Cause:** Each relapse makes the hold four times as long, whether the node filled the disk or another program did.
- **Fix:** There was no time to try one. The bug is open.
- **Test:** `known_issue_a_disk_that_filled_again_and_again_takes_no_ranges_for_hours_after_it_has_room`, in crates/node/src/storage/space.rs, marked as expected to fail.
