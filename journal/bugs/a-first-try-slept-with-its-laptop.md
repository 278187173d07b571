# A first try slept with its laptop

**Found by** an independent test of the bulk commands. A laptop slept during an import and a delete, with replies lost. On waking both applied lines again, undid edits, and exited 0.

**Cause.** `Ringkeep-First-Try` was reckoned with `Instant`, which stands still in a suspend. The ring looked back for seconds, found no note, and took the write for new.

**Fix.** `Since` reads the boot clock and the wall clock too, and gives the greatest age. It also bounds the writes that an import's checkpoint allows. `examples/catalog.py` had the same clock, and started it only after the first try.

**Cost.** A wall clock that is set ahead while a write is in doubt can end a command with exit 3.

**What is left,** by reading. A paused virtual machine shows the pause on no clock until its wall clock is put right. The example sends no fence, so a sleep between its check and its send goes unseen.

**Tests.** `an_age_includes_what_either_other_clock_saw_pass`, and `test_the_example_sends_no_write_again_after_a_sleep`.
