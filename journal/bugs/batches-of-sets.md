# Batches of sets were refused short of their limits

- **Found by** a reading of the code.
- **It showed** as a batch get that was full at under 3 MiB of sets, and as 400 for a whole batch with one list of members over 1 MiB.
- **Cause:** Every set was weighed at six times its length. The parser failed on the long list.
- **Fix:** A set is weighed by its JSON. The parser passes over a long list, and its own item gets 413.
- **Test:** `a_batch_get_of_sets_is_full_only_at_its_limit` and `a_list_of_members_that_is_too_long_fails_only_its_own_item`, in `crates/api/tests/guards`.
- **Cost:** a single `PATCH` with such a list gets 413, where it got 400.
