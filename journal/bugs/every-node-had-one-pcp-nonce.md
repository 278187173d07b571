# Every node asked its router under one nonce

**Found by** reading. With miniupnpd, one datagram from the node's address, made with the public constant, removed its mapping.

**Cause.** The nonce was [fixed](../decisions/asking-the-router.md), so that a node could renew its mapping after a crash.

**Fix.** It is derived from the node's secret key. If the router refuses that, the node removes any mapping under the old nonce, and asks again. An earlier release may have left one, and so does a joiner before it has its lasting key.

**Cost.** A node that crashes and comes back with a new key can't renew the old mapping. That goes on forwarding until it lapses, and the port may then be shut for up to two minutes.

**Test.** crates/net/tests/routers.sh, "anyone can remove a node's mapping".
