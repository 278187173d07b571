# The tests of erasing and of the commands, without their fixes

Many of 0.5.1's had never been seen to fail. Each was run once, in one of two ways.

## With one rule taken out

| taken out | what then fails |
| --- | --- |
| The bar on erased values in a chunk, a page, or an answer that allows an age | The story of each |
| Dropping the cache when out of touch | `a_gateway_that_is_out_of_touch…` |
| Saving the register | `a_node_that_went_with_all_the_others…` |
| Taking a leaver's register | `a_last_word_alone…` |
| Telling it to a new successor | `a_newcomer_hears_who_is_away…` |
| Both of those | `a_ring_whose_nodes_have_all_been_replaced…` too |
| A leaver's mark on its disk | `a_leaver_that_loses_power…` |
| The digest of orders | `a_node_and_a_gateway_that_miss_an_order…` |
| The rule for earlier releases' leavers | `a_node_of_an_earlier_release…` |
| Sparing other keys' replaced values | `an_erasure_drops_the_replaced_value_of_its_own_key_alone` |
| Both guards on an erased key's replaced value. Either is enough. | `test_no_replaced_value_reaches_an_archive…` |
| That a missed order removes no row | `an_order_that_was_saved…`, `test_neither_a_missed_order…` |
| The bound on saved orders, or their extra day | The two tests in `orders.rs` |
| The wait for gateways, or the second walk | `an_erasure_outlasts…`, `an_erasure_is_not_complete…` |
| A leave's wait for spare copies | `a_leave_waits_while_a_far_range…` |
| That no fence dates a cached row | The exhaustive test in `caches.rs` |
| The check of the feed's replaced records | `a_record_that_has_changed…` |
| A checkpoint's second clock | `a_clock_that_is_set_ahead…` |

That found two gaps.

- No test noticed if a register was not told to a new successor, as a leaver hands it on too. The story in the table is new.
- `test_no_replaced_value_reaches_an_archive…` passed with both guards out. In its new ring `erase` now waits 11 s, which outlasts a replaced value. It lets that wait pass first.

## With the program of 0.5.0

Eleven tests in Python failed, each for its bug: eight of `revert` and archives, and three of nodes that are away from an erasure. So did sixteen of the command's, in `archives.rs`, `kept_backups.rs`, `later_edits.rs` and `misreading.rs`.
Two of those are weak evidence, as they stopped at an early difference: `a_chain_holds_together…` and `an_erasure_leaves_sound_lines_sound…`.
`a_long_command_turns_from_a_node_that_is_cut_off…` had not ended after two minutes, and was stopped.
