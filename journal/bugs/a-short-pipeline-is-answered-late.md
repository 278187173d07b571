# A short Redis pipeline is answered at twice its deadline

**Found by** an independent check of clients' records, 2 of 2 runs.

**How it shows.** A connection has read values of 1 MiB. Its node is cut off, and the client sends 14 short gets and puts of one key. About ten are refused after 3.9 s,
and the rest after 7.8 s. No answer is wrong. With short values all end at 3.9 s.

**Cause.** The sequencer narrows its window by the recent size of values, so parsing stops after about eight commands. A read's time starts when it is parsed
(api/src/resp/connection.rs), and the replies to writes wait behind it.

**Fix.** While calls of a connection are stuck, and for 250 ms after one fails, a read is dated from its arrival, or from the last answer that the connection was served, if that is later. A stuck `SCAN` counts once it fails.
To date every read from its arrival would refuse long pipelines that are being served, and for ever a stream that had once fallen behind.

**The first fix broke another case.** One key with no quorum, at the head of 12,000 sound gets, had 7,905 of them refused: their replies filled the pipeline, so nothing was served while it was stuck. Rerunning the older cases showed that.
Now the rule holds only if nothing at all has been served since a stuck call began. `one_stuck_read_fails_none_of_the_many_behind_it` shows it.
An independent reading then saw that a call which a pause had made fail counted as stuck, so that reads were refused on waking. The fault suite's `late-writes` showed the same in 2 of about 120 runs.
Two patches took a call that outlived its deadline, or an overdue alarm, for a pause. An independent test of pauses then had every waiting read refused after 15 of 20 pauses of 3.2 to 4.3 s:
the alarm was set anew before the socket was read, and the calls were not late enough. Both patches are gone. The port already marks each socket four times a second, so a gap in those marks shows a pause,
and no read is dated before its end. That test then had none refused in 10 pauses. `a_command_that_a_pause_held_up_*` fails without this, and `a_read_that_a_pause_made_fail_*` covers a `SCAN`.

**Cost.** A read of a sound key that has waited out its deadline behind stuck ones, with nothing served meanwhile, is refused where it was served late.

**Test.** `reads_that_waited_behind_stuck_commands_get_no_second_deadline`, in `crates/api/tests/deadlines.rs`.
