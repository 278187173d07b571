# Orders and graves removed last copies

**Found by** an independent test of erasing, before any release had the two mechanisms at fault. Each case ends with a recovery, and a node that returns and sets a record aside.

| how it showed | cause |
| --- | --- |
| A put that came after an `erase` lost its last copy. | [A missed order](../decisions/missed-orders-are-passed-on.md) has keys and no bound. We took it to be done within seconds, but a live record keeps it owed for a minute, and the debt outlasts a power cut. |
| One node's saved order was edited to name another key, and a second node destroyed that key's last copy. | Only the entry node checks that a key is deleted. |
| `SREM` of the one member that the ring still had destroyed the set-aside copy of the whole set. A conditional delete did so to a newer value. | [Any later grave](set-aside-records-outlived-their-deletion.md) counted as a wish to delete the row. |

**Fix.** An order that was saved or passed on removes no row, and leaves damaged stores alone. It still clears memory, and wipes values that a newer row hides, which is safe for any key at any time. The pass that looked for graves is deleted.
So only a running `erase` removes such a row, as in 0.5.0. Each run has a new number, and does every step, so it calls no node clean on the strength of a replay.

| option | why not |
| --- | --- |
| Put the deletion's tick in the order | It can be altered with the rest. |
| Replay only where the ring shows a later grave | That is the third case again. |
| Count only unconditional deletes | A grave does not say what made it, or what it replaced. That takes a new field in every grave, and a client that read the older value and then deleted it would still destroy the newer. |
| Keep the pass for altered rows alone | One may be all that is left of a write that a recovery lost, and any grave emptied it. |

**Cost.** A deleted value stays in a set-aside or altered row until `erase` or an operator removes it, which is a known issue again. That covers a further find, that deleting a key which a recovery had lost left its row.
A node that missed an order keeps its copies of ranges that have moved away for up to two days, unless `erase` is run again.

**Tests.** `an_order_that_was_saved_or_passed_on_removes_no_row`, and `test_neither_a_missed_order_nor_a_conditional_delete_removes_a_set_aside_record`. That replaces a test of the deleted pass, whose claim is now the expected failure `test_a_deleted_value_stays_set_aside`.

The simulator's judge of last copies had been taught to excuse any key that was deleted later, which is a third of all keys in every run. It is as strict as in 0.5.0 again, and so are the three stories that count set-aside rows.
