# `erase` forgot three kinds of holder

**Found by** independent tests of erasing and a review, before any release had registers. In each case `erase` exited 0.

| who had the value | cause | fix | test |
| --- | --- | --- | --- |
| A leaver that lost power in its last seconds, and could start again | Its farewell struck it from the registers, four seconds before its folder was marked. | Only a last word does, which follows a mark. | `a_leaver_that_loses_power_at_any_moment…`, `a_leaver_whose_last_word_is_lost…`, `a_last_word_alone_hands_a_register_on` |
| A node that was off, after 64 later neighbours had gone | A register dropped its earliest entry. | It keeps them, and counts those that a status has no room for. | `registers_count_the_nodes_that_a_status_has_no_room_for…` |
| A gateway that was cut off as all its peers restarted | Only their memory had it. | `erase` waits until it must have dropped its cache, and walks again. | `an_erasure_outlasts_the_cache…`, `an_erasure_is_not_complete_beside…`, `test_a_gateway_whose_peers_restart_behind_a_cut_is_named_or_has_no_value` |

[The decision](../decisions/erase-forgets-only-on-proof.md) has the options.

The gateway's expected failure demanded exit code 4. No node can name that gateway, so its test now also takes exit code 0, if the gateway then refuses the get.
On a busy machine the restarts outlast the cache, and that test passes without the fix. The other two go by simulated time.

**Cost.** A leave takes 0.6 s more, and up to 72 short messages. One whose last word reaches nobody is called away until it is revoked. An `erase` that exits 0 walks twice, and takes up to 16 s more after a restart or a leave.
There is one new message, `ErasureNews::Left`, which goes only to nodes of 0.5.1. `Status` has `gone_unnamed`, and the store two more rows, all of which 0.5.0 skips.
