# The example counted a loan twice

**Found by** an independent test of clients behind proxies.

**How it showed.** A proxy froze for 140 s. examples/catalog.py counted its loans through another address, and the thawed proxy had them counted again.

**Cause.** Its writes had no fence, so a try outlived the note of its idempotency key.

**Fix.** Each write that it may repeat has a fence of 5 s, and docs/website.md says to send one.

**Cost.** After 10 s with no write, the first is refused once, which tells the node's clock.

**Test.** `test_the_example_voids_a_write_that_a_proxy_holds_back`.
