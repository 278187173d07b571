# `SCAN` was refused beside an export

**Found by** an independent test of recorded loads, on real processes.

**How it showed.** While an export of long values ran, a quarter of another client's `SCAN`s got `-TRYAGAIN`, and pages of keys waited for seconds.

**Cause.** Every page waited for one turn at the owner's upload cap, which a value of 1 MiB closes for seconds. And a `SCAN` dropped the keys that it had when a later page failed.

**Fix.** Pages of keys alone take turns of their own, with at least a quarter of the cap. A `SCAN` whose cursor has moved returns what it has.

**Cost.** Beside a copy, a listing of keys is sure of a quarter of the cap, where it had half. With an export as well, the copy is left a quarter.

**Tests.** `a_page_of_keys_does_not_wait_for_an_export_of_long_values` in crates/sim/tests/long_values.rs, and `scan_gives_the_keys_that_it_found_before_a_page_failed` in crates/api/tests/room.rs.
