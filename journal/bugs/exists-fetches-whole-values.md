# `EXISTS` fetched whole values

**Found by** an independent test of the clients, on real processes.

**How it showed.** `EXISTS` of 100 values of 500 KB, on lines of 10 Mbit/s, got `-TRYAGAIN` at every try.

**Cause.** `EXISTS`, `STRLEN`, `TYPE` and `HEAD` were plain gets whose value was dropped at the port, and the keys of a command share one deadline.

**Fix.** They are `Request::Measure`: a get that asks for no long record, and ends where the members' reports prove its version and length. The proof and the messages are a get's own.
A round that it shares with a get, or that goes to a hub or the owner, still brings the value.

**Cost.** On one network these no longer share an owner's batches. For a long record, the key is matched by its 128-bit ID alone.

**Tests.** `long_values_are_measured_without_crossing_a_line` in crates/sim/tests/long_values.rs, and `a_long_value_is_measured_without_being_fetched` in crates/api/tests/room.rs.
