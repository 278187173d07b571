# A withdrawn token was sent later records

- **Found by** independent tests of the ports and of the feed.
- **It showed** as a 200 with new records, for a follower that was waiting when its token was removed.
- **Cause:** The guard judged the token only before the handler.
- **Fix:** It judges the token again after each HTTP read. If the permit has changed, the read is made again under the new one, so narrowed prefixes get 403. A reload also marks the permits that it drops or changes. Under those, no further item of a batch or a Redis pipeline begins, and no Redis read is answered: they are refused as overdue, and the next try learns why.
- **Test:** `a_read_that_waits_is_judged_by_the_tokens_as_they_are_when_it_ends` and `what_waits_in_a_pipeline_or_a_batch_ends_with_its_token`, in `crates/api/tests/guards`.
- **Cost:** one more digest of the token for each read.
