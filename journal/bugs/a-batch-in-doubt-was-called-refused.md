# A batch's write that was in doubt was called refused

**Found by** an independent test of the Python client, on real processes.

**How it showed.** An item of `increment_many` got 504, and was applied. The next try's upload broke off, and the node's 400 became the item's `RefusedError`.

**Cause.** [The mend for single writes](a-broken-retry-spoke-for-the-first-try.md) looked at the call's doubt, and an item's 504 sets only the item's.

**Fix.** A refusal of a whole request settles no item that is in doubt, and that item is sent again. One 400 no longer rules a node out, so a single write is tried again too, where it ended unknown.

**The same mistake elsewhere.**

- An item that ended unknown counted as settled, so the next part was sent, and could overtake it. No later write of that key is now sent.
- A later independent test closed a client while another thread wrote. That call raised a bare `ValueError`, though it had been applied, and a batch lost its outcomes. A closed client now counts as refused by every node, and so ends by the same path as any failure.

**Tests.** `test_nor_does_it_speak_for_an_item_of_unknown_outcome`, `test_no_write_overtakes_an_item_of_unknown_outcome` and `test_a_client_that_is_closed_during_a_write_says_what_became_of_it`.
`test_a_later_try_that_breaks_off_does_not_speak_for_the_first` allowed "unknown", and now demands the count.
