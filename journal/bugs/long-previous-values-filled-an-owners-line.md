# Long previous values filled an owner's line

Found when a simulated story of bad lines was made to end with the checks of every promise. It then failed with no bad line at all.

**How it showed.** One range got about a hundred writes at once, of up to 40 KB, on lines of 10 Mbit/s. A quarter asked for the value that they replaced, as `SET ... GET` does.
In 10 of 12 runs, some ended as unknown after 10 s. No answer was wrong. It has not been tried on real processes.

**The cause.** An entry node that hears nothing sends its write again, and the owner repeats its answer. It held repeats back only while datagrams were queued, but a long answer waits
with the values. Each went about eight times, which delayed the rest, which brought more repeats.

**The fix.** `queue_time` in `replica/owner/sessions.rs` counts the values' queue for a long answer. The cost is that a long answer that was lost is repeated later while values are queued.

**The test** is `an_owner_does_not_fill_its_line_with_repeats_of_long_previous_values`.

**A second cause.** Our first guess, that this was the only cause, rested on 24 clean seeds. With half as many writes again, 4 of 60 seeds still failed. In the one that we traced, answers were hardly repeated,
and the owner's values still queued for 9 s. By our reading, an owner admits writes and repeats `Accept`s with no regard to that queue.
[That was mended too](long-values-waited-where-nobody-looked.md), and 2,000 seeds then passed. `a_burst_of_long_writes_to_one_range_leaves_none_in_doubt` runs 60.
