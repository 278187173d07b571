# `revert` said "0 in doubt" with a vandal's work left

**Found by** an independent test of the feed, which replayed random histories without the vandal.

| how it showed | cause | fix |
| --- | --- | --- |
| A vandal zeroed a counter of 5, and seven increments followed. | A state equal to the last clean one counted as a repair. | No value clears a counter. |
| A set was emptied on top of a vandal's removal. | "No clean state is known" and "the key was absent" were one value. A second, idle removal did not count as an edit. | They are told apart, and a deleted set stays a set. |
| One idle removal from an old set made `revert` miss all of 20 keys. | An archive's start was taken from its oldest line, and that line kept an old deletion's time. | The archive saves its start. With none, as from 0.4.0, `revert` reads the feed from `--since`. |
| A deleted set was put back across a gap, where the guide says that it is left. | A deletion made it no set. | As for the second. |

**Not chosen.** Trusting a counter's old value if it comes straight after the vandal's state, as a `revert`'s own write does. A vandal's decrement and one honest increment look the same, and the feed does not tell a put from an edit.

**Cost.** A second `revert` named the counters that the first put back. [That is mended](a-second-revert-doubted-the-first.md).

**Tests.** `a_counter_keeps_the_writers_work_though_it_passes_its_old_value`, `a_set_keeps_the_writers_work_until_its_known_members_are_back`, `an_old_line_does_not_make_an_archive_old`.
