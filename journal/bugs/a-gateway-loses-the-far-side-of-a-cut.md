# A gateway loses the far side of a cut

**Found by** an independent test of cuts, on real processes. 0.4.0 has it too.

**How it showed.** Six members (R = 3) were cut into halves, and gateways still reached them all. From 10 to 30 s into the cut, they answered 503 for up to half of the keys.
The simulator shows the same for writes and listings. The feed searches in the same way and has the same fix, but its story passes without it.

**Cause.** A gateway's table and lookups follow one side, which holds the other dead. If a range lay wholly on that other side, no listed node could name a holder, and a route is remembered for only 3 s.

**Fix.** Once a majority of the guessed members have answered and no route is known, a search also asks the absent nodes in placement's window after the key (`Search::add_absent_if_misled`).
That changes only whom a request asks, and not what proves an answer.

**Cost.** Such a request takes up to two more timeouts, and the next ones go by its route. One for a range that is really lost asks up to a window of dead nodes.

**What stays.** A node forgets an absent one after an hour, and one that starts during the cut never knew it. Such a gateway serves only the side that it follows, and the ranges that have a member there.

**Tests.** `a_gateway_astride_a_cut_*` in crates/sim/tests/long_shots/routes.rs, and for what stays `known_issue_a_gateway_that_starts_in_a_cut_finds_only_one_side`.
