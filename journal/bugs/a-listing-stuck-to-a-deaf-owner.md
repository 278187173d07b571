# A listing stuck to an owner that had gone deaf

- **Found by** [a check of the promises on real nodes](../figures/checking-the-promises-of-0.4.0.md#what-broke), and a review of the code.
- **It showed** as a page that failed at its deadline, though the range had a new owner.
- **Cause:** A forwarded read left its owner only once that was silent. A deaf one is still heard.
- **Fix:** Once a member names another owner under a later ballot, a page or a contested get leaves after a few timeouts with no answer.
- **Test:** `a_listing_leaves_an_owner_that_has_gone_deaf`, in `crates/sim/tests/one_way_cuts.rs`. It was not tried again on real nodes.
