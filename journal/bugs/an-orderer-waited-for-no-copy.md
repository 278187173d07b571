# An orderer stayed on for a reboot that spared nothing

**Found by** the simulator's story `a_range_that_waits_for_a_reboot_after_an_outage_is_settled_meanwhile`, once other changes had redrawn it: "a range has the wrong orderers".

**Cause.** A member shut down, and its substitute was seated. The range was empty, so the substitute was in step at once. The new roster called for another orderer.
But an orderer that waits for a reboot stays on for 170 s, as its heir would not know to wait. It did so though no copy and no move was being put off.

**Fix.** It stays on only while the substitute lacks records, or a better place is due.

**Test.** That story.
