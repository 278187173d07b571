# A withdrawn token's waiting writes still began

- **Found by** an independent test of the clients, on real processes.
- **It showed** in a gateway that was cut off for a second. Three writes that waited in it undid others' later ones, and a `SET NX GET` returned a value from after the withdrawal.
- **Cause:** A write's permit was last judged as it was handed to the node. A swap's read was not judged when it ended.
- **Fix:** A write carries its token's `Warrant`, which the entry node looks at before each step. Once that is withdrawn, the write is sent no more. It gets 503 if no attempt is open. Otherwise it ends as its owner says, or as 504. A swap that was still reading is refused.
- **Not chosen:** a message that calls a ticket off. It would have to chase the write through the lobby, the driver's queue and a gateway's lanes, and could come second. Ending such writes at once would have turned every write in flight into 504 when its token is renamed.
- **Tests:** `a_write_that_is_called_off_*` in `crates/core/src/serve/write/tests.rs`, and `a_swap_whose_token_goes_while_it_reads_returns_no_value` in `crates/api/tests/guards`.
- **Cost:** a write whose token is only renamed or widened is not sent again either, so a lost packet can make it 504.
- **Left:** what the node has already handed to its transport can still arrive, by its deadline. The transport itself sends the lost parts of a long value again.
