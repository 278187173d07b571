# The checker left a right history undecided

**Found by** the fault suite's `overload-cpu`, in 1 of 16 runs. Any scenario could fail so, those with a known issue too.

**How it showed.** One key of 428 operations was `undecided`. Its history was linearizable: a delete, a get of absence and a put overlapped, the put returned first, and a later
put-if-absent failed.

**Cause.** The sweep put the delete after the put, and never tried otherwise. porcupine could not search past the many overlapping gets. Of simulated right histories with 2,000 operations,
three at a time, the sweep fails on about 2%.

**Failed attempt.** Making that one choice at random mended none of the simulated ones.

**Fix.** Before a key is called undecided, every order of its writes is tried, within a bound, with each read placed at its first chance. That order is checked as the sweep's is, so a mistake
in it can't pass a wrong history. With it, none of 42,000 simulated histories was left undecided.

**Tests.** `a_delete_that_returns_after_the_put_that_followed_it_is_decided` and `histories_that_defeat_the_sweep_are_decided`, in crates/history/src/check/tests.rs.
