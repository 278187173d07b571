# The 1,025th excess stream ended its connection

- **Found by** an independent test of what the node offers the outside.
- **It showed** as 2,048 applied deletes of which under 150 were answered, when 4,000 were sent at once.
- **Cause:** The library counts refusals against a limit of 1,024 resets for a connection's life.
- **Fix:** That limit is off. Resets do not pile up, as nothing is read until they are sent.
- **Test:** `any_number_of_excess_streams_are_refused_and_the_rest_answered`, in `crates/api/tests/http2`.
- **Left:** the library ends a connection at its 101st empty `DATA` frame that ends no stream, and has no setting for that.
