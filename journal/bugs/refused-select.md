# After a refused `SELECT`, clients wrote to the real records

**Found by** an independent test of the clients. `redis-cli -n 1 SET` printed a warning, and then overwrote a record of database 0. So did ioredis with `db: 1`.

**Cause.** The node refused `SELECT 1`, and remembered nothing. Those clients go on.

**Fix.** Commands on keys are refused from then until `SELECT 0` or `RESET`, as after a refused `MULTI`. It costs nothing else.

**Test.** `no_key_is_touched_after_a_refused_select` in `crates/api/tests/ports.rs`.
