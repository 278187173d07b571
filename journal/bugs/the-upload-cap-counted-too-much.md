# The upload cap counted bytes that were no records

**Found by** the simulator, in seeds with copies capped at 4 KB/s.

## A sealed range waited for its seals

A range refused gets for over 10 s after a crush. Its new owner was repairing members under a seal, at four sweeps a second. Each had a few graves and a seal of about 1 KB, all charged to the cap.
The seals also made a short repair pass for a long one, which may not outrun the cap. Seals now count toward neither, as those of digests never did.

The same trace had an owner send one newcomer 60 reminders a second, one for each slot that had the seal. It now sends one for all.

**Test.** `a_seal_does_not_count_toward_the_upload_cap`.

## A gentle copy paid for bytes that never came

In 3 seeds of 8,000, a range was not in its best place in time. In the one that was traced in full, a node pulled one chunk and then nothing for 25 s.
A gentle copy is charged eight times the expected length when it asks, and that chunk had deflated to a tenth. The difference is now given back, so the pace goes by the bytes on the line, as the sender's cap does.

Records that don't deflate still move at an eighth of the cap, which the simulator's judge does not allow for. That is the cause of `an_outage_is_repaired_at_an_eighth_of_the_upload_cap`.

**Test.** `a_gentle_copy_is_paced_by_the_bytes_that_come`.
