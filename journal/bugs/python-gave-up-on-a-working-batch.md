# The Python client gave up on a batch that was being worked through

**Found by** an independent test of the Python client, on real processes, with no fault.

**How it showed.** `edit_sets` with 600 edits of one key, at round trips of 80 ms, raised after 35 s. 297 items were called unknown, and none of them was applied.

**Cause.** Keyed writes to one key take a round trip each. A part had one patience, however much each reply settled. Its first two tries timed out, which left every item in doubt.

**Fix.** Patience begins anew whenever an item is settled, for reads and writes by the same code. A part has at most 16 writes to one key.

Renewing alone was the first plan. But the two timeouts fix the first try's time, so after a minute the look back outgrows a busy key's notes, and a longer batch would end in `cannot_tell`. That was reasoned, and not run.

**Test.** `test_a_batch_goes_on_while_its_items_are_being_settled`.

**Cost.** A batch that repeats one key often takes more requests, and its other keys wait for their part.
