# A disk's past stall put off repair

**Found by** a campaign of new seeds at 96663eed. In 41001677, 41003589 and 41004176 a range was still moving 30 s after the last fault, against promise 8. No answer was wrong.

**Cause.** A member tells owners how long its answers wait for its disk, and they allow it twice that before they ask again. It told its longest wait for 20 s, and an owner kept each word for 20 s more.
In 41004176 a sweep was refused 17 s after a stall of 6.2 s, as it had overtaken its roster. The owner sent it again after 12.5 s, and former members kept their copies meanwhile.
The other two seeds had members that still told of stalls of 3 and 8 s, and were traced no further. Release 0.4.0 has no such allowance.

**Fix.** A prompt answer ends a member's lag, if none has been slow for 5 s. It then tells a lag of zero to the owners that it had told. If that word is lost, the owner's 20 s run out as before.

**Test.** `a_disk_that_stalled_once_does_not_put_off_a_lost_sweep`, in crates/sim/tests/slow_disks.rs, fails without it.

**Cost.** Owners of a disk that stalls less often than every 5 s hear of each stall only as it goes on, as they do of a first one.

**Wrong guess.** That former members were not heard: they announced their copies every second.
