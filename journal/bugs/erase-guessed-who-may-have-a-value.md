# `erase` guessed who may have a value

**Found by** independent tests of requests and of restores, on real processes.

**How it showed.** `erase` exited 0 in four ways while a node had the value:

| the node | why it was passed over |
| --- | --- |
| Was cut off for seconds, and went on serving the value from its entry cache | It was "far" from the key, so it was only counted. |
| Was switched off, and had held the key before the ring grew | The same |
| Was switched off, and the others had restarted since | Absences were only in memory, and lasted an hour. |
| Was stopped with a full disk | "Departed, with its intake closed" was taken for "left for good". |

A status also names only 32 lost nodes, so the rest of a large outage passed for gateways.

**Cause.** Nothing lasting said which nodes a ring has, so the report was a guess from distance and recent news.

**Fix.** The guesses are gone. Every node that is not done is reported. [Registers](../decisions/erase-knows-who-is-away.md) say who those are, and a leaver's farewell says that it is for good.

**Cost.** A ring with any node away exits 4, until that node is back or revoked. `News::Dead` and `Status` each have one more optional field, and the store one more row, all of which 0.5.0 skips.
A node that leaves while it runs 0.5.0 can't say that it is for good, so it is named as away.

**Tests.** `test_erase_names_a_far_node_that_is_away_whatever_restarts_until_it_is_revoked`, `test_erase_tells_a_node_that_was_stopped_in_a_leave_from_one_that_has_left`, and two stories in `crates/sim/tests/erasing.rs`.
