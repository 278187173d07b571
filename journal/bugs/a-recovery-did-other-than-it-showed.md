# A recovery did other than it showed, or did it twice

**Found by** an independent test of recovery, in four forms, and a reading of the code in two more.

**How it showed.**

- One `recover` recovered a range, and then started it again from a leaver's leftovers. Up to 104 puts that were acknowledged in between were gone.
- `recover` listed a copy of 198 records. That node rebooted, and the range was started empty, with exit 0.
- A range whose bounds changed while the question stood was dropped, with exit 0.
- With `--deadline 3s`, a range that nobody held never came back.
- `intact` was not signed, and a late lossy order turned an intact roll call into a lossy one.

**Cause.** An order named only a span. The entry node searched for holders by itself, knowing nothing of what the operator had seen, and sent the
order again every 400 ms. A node that held nothing took it to mean "start the span here". So silence, a retry or a late packet each emptied a range.

**Fix.** The walk that the operator sees also draws up the plan (`census/plan.rs`): one run of one node, the epoch there, and the copies to use. All of it is
signed. The agent refuses it if the run or the epoch has changed, or 90 s have passed on its own clock (`election/orders.rs`), and goes on only if every
listed member answers the roll call. The entry node's search is deleted. The command walks, orders and walks again, matches ranges by overlap, and
renews an order only while the plan is no worse than the one agreed to. A range that was said to lose nothing gets the intact kind of order, with or without `--intact`.

**Considered and left.** Naming the epoch is not enough for a range that nobody holds. Its members may return and leave no trace on the agent, so the
order needs the time limit too. That goes by the agent's clock as its status gave it, so no two clocks are compared.

**Cost.** A new message and a new order. Nodes of 0.2.0 neither send nor obey it, so the entry node and one survivor must be upgraded, and `check` names them.
`POST /v1/recover` answers 202 and not 204. `recover` walks the ring more often, and returns only when the ranges serve.

**Tests.** The first four in crates/sim/tests/long_shots/orders.rs, and `recover_does_not_do_without_a_copy_that_it_listed` in
crates/cli/tests/node/recovery.rs. The simulator's operator now goes by statuses, and gives each order again afterwards.
