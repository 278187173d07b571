# phpredis showed refusals as missing keys

**How it showed.** After a refused `MULTI` or `SELECT`, phpredis 5.3.7 returned false for a stored key. It throws for most error codes, but returns false for `ERR`, as it does for
"no such key" and "not set". Trying each kind of refusal through five clients showed the same for commands that are not supported. redis-py, redis-rb, ioredis and node-redis raised every one.

**Fix.** What Redis would have run gets `NOTRUN`, `UNSUPPORTED` or `LIMIT`. Mistakes of syntax keep Redis's bytes. So does the documented `ERR` of a plain `SET` past a limit, whose false can only mean failure.

| rejected | why |
| --- | --- |
| Run commands after a refused `MULTI` | Other clients have already sent the whole transaction. |
| Put errors inside `MGET`'s array, since phpredis returns false for any error there | Clients that pass such items on as values would then be wrong, and phpredis doesn't name itself. |
| Close the connection for a failed `MGET` or `SCAN` | Every client would lose the reason, and the outcomes of its pipelined writes. |

A later trial put five forms of a refused `MGET` to the five clients, from a stand-in server. An error, a blob error, and an error before closing all gave false in phpredis.
Errors inside the array made it throw, but redis-rb, which doesn't name itself either, returned them as values. Only closing with no reply made `scan` throw too, and ioredis then hung.

So those two return false in phpredis, which is not an answer of `MGET`. Keyv and Rails's cache store catch errors of any code. The API page says so.

**Cursors.** A `SCAN` cursor that is not of today's form was read as one of 0.2.0. It is now refused.

**Size.** 50 lines added, 34 deleted. The tests are in tests/test_stock_clients.py.
