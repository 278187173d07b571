# One dead range or busy key took sound keys down

**Found by** independent tests of the paths of requests and of the core.

**How it showed.** Eight long puts a second to a range with no quorum, or 2,000 gets, had a node refuse half of all other requests. In one batch, 200 such keys failed the 800 behind them.
A key with 450 writes a second queued without bound, until they ended unknown. It also crowded out `check`, which then reported a broken ring.

**Cause.** Room was counted for the whole node or connection, and held until the deadline. A full room refused even those who would take none of it. The owner applied a key's write however far off its turn was.
`check` took its own node's refusal for a peer's silence.

**Fix.** A range that has an overdue request, and has served none meanwhile, gets a capped room outside the line (`serve/stuck.rs`). It is not refused outright, as a failover looks the same. The caps on bytes refuse only what adds to them.
A key's writes and the operator's requests are counted apart. The owner puts a write off if its turn is over 0.5 s away. A connection's stuck calls leave its window, unless slow ones are being served. `check` asks again.

**Wrong guess.** With a fixed 0.5 s, writes that had been put off until near their deadline still ended unknown. The wait is now also at most a fifth of the time left.

**Cost.** A hash and a table entry for each request. Redis replies leave in order, so a stuck command still delays those behind it, and writes that wait unread for 3 s are refused.

**Tests.** crates/sim/tests/shared_room.rs, and `stuck_keys_fail_no_sound_key_behind_them` in crates/api/tests/windows.rs.
