# Batches for one hot key had other batches refused

- **Found by** an independent test of the client ports.
- **It showed** as 503 for 6 of 9 batch gets, while 16 clients each sent 1,000 additions to one set.
- **Cause:** Each item kept a place among those that run at once, though only one item of a key runs.
- **Fix:** A batch keeps one place for each key that it still has in hand.
- **Test:** `items_that_wait_behind_their_own_key_keep_no_other_batch_out`, in `crates/api/tests/guards`.

## Open: a keyed batch for one key never ends

The same test sent 100 keyed increments of one counter at round trips of 134 ms. Every try got through about 62, since keyed writes don't merge and a replay takes a round trip too.
No fix was attempted. The entry node could remember outcomes, but would then vouch for writes that a recovery has lost. Sending a key's items together needs a new message.
The test is `known_issue_a_keyed_batch_for_one_key_*`, in `crates/api/tests/tries`.
