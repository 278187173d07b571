# A contested get asked its owner only once

- **Found by** a review of the code.
- **It showed,** in a unit test, as a get that asked no owner for 9 s after one refusal.
- **Cause:** The failure of its forward was dropped, and the get remembered that it had asked.
- **Fix:** After a failure it may ask again, at its next timeout.
- **Test:** `a_contested_get_that_its_owner_refuses_asks_again`, in `crates/core/src/serve/mod.rs`.
