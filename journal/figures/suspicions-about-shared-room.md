# Suspicions from reading that did not show

| suspicion | what was tried |
| --- | --- |
| A range that is always written keeps its graves. | They went in time under 500 writes a second: `graves_go_though_their_range_is_written_without_a_pause`, in `crates/sim/tests/trails.rs`. |
| Deleted data stays once most clocks have been far ahead. | Graves went in time with ticks three years ahead: `graves_go_after_most_clocks_were_years_ahead`. A live key may then keep its 16 notes, which hold no deleted value: `notes_that_are_dated_years_ahead_keep_no_deleted_value`. |
| Long puts to a dead range fill its survivor's 48 MiB, and stop that node's other range. | 300 of up to 1 MiB, through six nodes, held up none: `long_puts_to_a_survivors_dead_range_hold_up_no_long_put_to_its_sound_one`, in `crates/sim/tests/shared_room.rs`. |
| `Udp::watched` aborts a node that has no descriptor left. | Only `Transport::recv` and `poll_recv` reach it, and the node calls neither. |

A numbered `store.damaged` [does keep deleted values](../bugs/an-earlier-damaged-store-keeps-deleted-values.md).
