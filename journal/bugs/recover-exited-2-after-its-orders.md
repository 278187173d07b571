# `recover` said that nothing had changed, after it had emptied a range

**Found by** an independent test of the operator's commands.

**How it showed.** Its `--node` died just after the orders went. The recovery went on, and the command exited 2, which means "no record was changed".

**Cause.** One place turns exit 2 into 3 if a command may have changed records. It heard only of writes, and an order is none.

**Fix.** An order that was taken, or got no answer, counts there too. The message says which it was.

**Test.** `recover_that_loses_its_node_after_an_order_says_that_ranges_may_have_changed`.
