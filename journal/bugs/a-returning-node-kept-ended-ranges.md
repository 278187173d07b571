# A node that was off for long kept ended ranges

**Found by** an independent test of full disks, on real processes. 0.5.0 brought it in.

**How it showed.** A node came back after its fellows had left. The owners of some of its ranges were too full to hold them. It kept those ranges and their deleted values for ever, could not leave, and `check` and `erase` did not pass.

**Cause.** Such a holder hears what became of its roster only by announcing it to the range's successor. It had restarted, so the successor wanted a second word, and dropped the whole message. Only the old seats could have given one.
A successor that holds the range has a later roster, and so needs none. A full one knows that roster only from announcements, which the check did not look at.

**Fix.** Doubt keeps a roster from being taken up, but not from being answered. An announcement that is not believed still gets any later roster, and any word of a recovery.

**The same mistake elsewhere.** A second word was not kept. So a node that takes no seat never believed a restarted orderer's announcements, however often the seats confirmed them. It is now kept while a first word waits.

**Test.** `a_node_that_was_long_away_hears_from_a_full_owner_that_its_range_has_moved`, in `crates/sim/tests/stalls.rs`.

**Cost.** None that was measured.
