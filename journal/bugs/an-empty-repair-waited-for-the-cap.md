# An empty repair waited for the upload cap

**Problem.** One seed of a story with an upload cap of 20 bytes a second ended with a member that had two floors in one range, 120 s after the last write.

**Cause.** A routine sweep met the story's last burst of writes, and overtook some that went by way of another member. The sketches that followed showed no difference.
The step that writes the differing keys again had none to send, but waited for the cap all the same, which the sketches had used up.

**Mend.** If the member's answer to a sketch has the orderer's digest, the sweep is simply sent again.

The same seed then failed at another member, whose answers still differed as the writes went on. Such a repair must keep to the cap, and promise 8 allows it the time. The check of disks does not.
So that story now checks its disks before its last writes, within the same 120 s.
