# A withdrawn token spoke for both copies of a write

**Found by** an independent test of clients behind proxies, on real processes.

**How it showed.** A proxy sent a slow write twice, and the operator replaced its token in between. The first copy was applied, and the second got 401. `ringkeep put` exited 2, and the Python client raised `RefusedError`. A caller that mended its token then counted twice.

**Cause.** The port judged the token before it looked for the write's ID. Both clients believe any refusal by the one run that their fence names, because that run is meant to know of every copy.

**Fix.** The port looks for the ID whatever it makes of the token, and a second copy gets 504. That also mends clients of 0.5.0, and a token that is moved to the read-only file.

The mirror case was found while mending this one: a copy is refused for its token, the token becomes good, and a copy that the proxy held is then applied. So the IDs of refused writes are kept too.
Anybody can send those, so they have 1,024 places of their own, and take no token's.

**Not chosen.**

- The clients doubt every 401 that follows a good request. That leaves third parties' clients wrong, and turns each plain withdrawal into "unknown".
- A reload of the tokens begins a new run, which voids all fences. That is the shortest rule, but every write in hand that has no idempotency key would end unknown, under tokens that never changed.

**Tests.** The last two of `tests/test_client_rules.py`, for both clients.

**What is left.** A flood of over 1,024 refused writes can push an ID out, and so reopen the mirror case for that write.
