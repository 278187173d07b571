# A rewritten input, a cut archive file, and a clock that was set ahead

**Found by** an independent test of the operator's tools, which read them in the code.

| what | cause | fix | test |
| --- | --- | --- | --- |
| An input that was rewritten during its import gave a mixture, with exit 0. | Only a file with a manifest was watched. | Its size and date are compared at the end, by its descriptor, so a rename is no change. The exit code is 4. | `a_file_that_is_rewritten_during_its_import_is_named` |
| An archive's file that was cut between two lines was read as whole. | An index that disagrees was only ignored. | A file before the last must have a full one's length. | `what_a_kill_leaves_is_ignored_and_then_cut_off_in_every_file` |
| A clock that was set ahead shortened the wait for a killed run's writes, which could then land on newer ones. | The checkpoint's age went by the wall clock alone. | It notes the machine's uptime too, and the lesser age counts. | `a_clock_that_is_set_ahead_does_not_shorten_the_wait_for_a_killed_run` |

**What is left.** A file ends with the reply that fills it, so a cut between lines of that last reply goes unnoticed. An archive's lines had no checksum, so a bit that its disk flipped within a value was put back by `revert`. [That is mended](a-flipped-bit-in-an-archive.md).
