# The Python client timed out on a sound node's page

**Found by** an independent test of clients, on a real ring of 64.

**How it showed.** In an idle ring, up to 3 in 10 calls of `changes()` lost their first try.

**Cause.** A large ring takes a lap of 3 s to show that nothing is new, and the default timeout is 3 s. A page of a listing may take 4.5 s likewise.

**Fix.** Both requests allow for that time beside the timeout.

**Test.** `test_a_page_may_take_as_long_as_a_sound_node_gives_it`.

**Cost.** Those two calls find a frozen node about 4 s later.
