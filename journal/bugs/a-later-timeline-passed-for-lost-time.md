# A later timeline passed for lost time

**Found by** the simulator, as "a node stopped for no reason". It made sound changes fail the first 300 seeds by chance.

**Cause.** A node that starts with no peer in reach sets a time from its wall clock: a founder on its first day's disk does, and so do two members behind a cut. If that clock is ahead, their postmarks come from a sound node's future.
That node is cleared only by most of its fellows' steady clocks, so one that was newly seated, or whose fellows were down, ended its run.

**Fix.** Where two timelines meet, the earlier name prevails. So no node has gone from this node's timeline to a later one, and a later one says nothing of what this node has forgotten.
A postmark now tells the age of its timeline. One from the future of a later timeline opens no inquiry. Its packet is dropped, but for pulses and word of the time, and the sender is told the earlier timeline.

| option | verdict |
| --- | --- |
| Ignore every other timeline | A laggard may have moved to an earlier one since the snapshot, and its postmark is then the only sign. |
| Ignore the postmark, and act on the packet | A reverted member would answer a reader whose wall clock gives it away today. |
| Ask the sender for its timeline during the inquiry | It may have changed over before it answers. |
| The whole name in each postmark | Nine bytes for ever. The age takes up to five, and none after 70 minutes. A cut that is older than that gets the inquiry, as before. |

**Tests.** `neighbours_that_start_on_a_later_time_restart_no_sound_node`, which was an expected failure.

The simulator's judge went on excusing any new run within 10 s of two timelines being told. That excuse is gone. It still excuses one within 10 s of a revert, as a run that takes its time from the reverted node has lost time too.
Of 3,100 seeds, one failed for want of the excuse. In seed 2030 a packet from before a power cut came 8 s late, from the future of the new time, and a sound node began a new run. That is not mended.

## A slow answer left a newcomer ahead

Another seed had the same ending on one timeline. A newcomer's question was 1.4 s late, and its wall clock was ahead by about as much. The answer fitted its clock, so it kept it, and sent postmarks from everybody's future.
To set such a clock back as far as the answer allows would leave it behind instead, and the newcomer would then doubt itself. So the clock stays, and postmarks show the least that the ring's time can be, until a prompter answer has come.
The test is `a_newcomer_that_takes_the_time_from_slow_answers_sends_no_postmark_from_the_future`.
