# A bid waited for a promise that it had dropped

**Found by** a campaign of the simulator: seeds 880101356 and 64001953 of 0.5.0. The first range was still without an orderer after 900 s, though all its members answered.

**Cause.** Two things met. A seal that one member alone shows waits for the promises that are still due. A restarted former orderer's promise is passed over, and its seat then counted as still due.
That wait took 0.6 s and two timeouts, and was judged only when a promise came. After a bad line the timeout is 2 s. So promises came at 0, 2 and 4 s, the wait ended at 4.6 s, and the bid at 5 s. Each next bid did the same.

**Fix.** A bid remembers who has answered, whatever became of the promise. Its wait for the rest ends after 3 s at most, and it asks every member again at that moment.
The first change alone heals both seeds. It would leave the same endless bid beside a member that is silent and not yet called dead.

**Tests.** In `replica/orderer/claim/mod.rs`, `a_bid_does_not_wait_for_a_promise_that_it_has_passed_over` and `a_bids_wait_for_a_second_word_on_a_seal_ends_before_the_bid`.

**Cost.** With timeouts over 1.2 s, a seal that one member shows is finished up to 1.6 s sooner, where a late promise might have shown it to be unchosen.
