# A paused clock began behind

**Found by** CI. `a_driver_that_wakes_begins_nothing_that_was_given_up_on` failed once, and then in 4 runs of 400.

**Cause.** In tests, a `Moment` is the real time plus the paused clock's lead, which is never negative. So the real time of the test's set-up counted in the deadline, and vanished once the paused clock went ahead. A set-up of over a millisecond left the write in time. The product's clock has no such term.

**Fix.** The test puts the paused clock ahead first. Its margin and its assertion are the same.
