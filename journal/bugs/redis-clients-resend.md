# Redis clients send writes again

**Found by** an independent test of the clients. When a connection breaks after a write was applied, redis-py with its defaults sends the write again. `SET NX` and `IFEQ` then
report that they did nothing, and `GETDEL` gives nothing with the value gone. By its source, go-redis also sends a whole pipeline again, applied writes and all,
if the pipeline's first reply starts with `TRYAGAIN` and a space.

## The resent pipeline: fixed

The node gave that reply whatever followed. It now puts a tab for the space where the refused command found its connection idle and writes may follow it.
Another word would have broken every program that looks for `-TRYAGAIN`, and the word alone would give no reason. A client that names another library gets the space,
since redis-py picks its exception by it. The cost is that a nameless client which splits at a space alone sees an unknown code there.
If the network splits a pipeline exactly after its first command, and that is refused at once, the node can't know that more follows. A reading of the limits brought that up again.
So a client that names go-redis now always gets the tab, and no longer retries a lone refused command by itself (`nor_if_the_rest_of_go_redis_pipeline_*`). One that gives no name keeps the risk, as the tab would break other nameless clients.

`no_refusal_has_go_redis_send_applied_writes_again` in `crates/api/tests/ports.rs` shows the replies. go-redis itself was not run.

## The resent command: no node can fix it

Take two runs. In one, a client sends `SET lock 1 NX`, the reply is lost beyond the node's socket, and the client connects again and repeats it. In the other it gets its reply and
closes, and a second client sends the same. The node sees the same bytes on the same connections at the same times. The first run needs `OK`, and the second needs nil, or two clients hold the lock.

`-UNKNOWN` is true in both. But it would have to answer every failed condition that repeats an earlier client's, so no lock with a fixed value could be told to be taken.
It would also be lost with the node's memory, and a crash is what most often breaks a connection. The protocol has no identifier for a request, so the cure is the client's setting.

`a_write_that_its_client_sends_again_is_judged_as_a_new_one` shows it.
