# An office returned to an address that still worked

**Found by** an independent test of routers, in network namespaces. It was the test's router, and no code changed.

**How it showed.** Three members took their router's new address, and 5 to 30 s later announced the old one again.

**Wrong guess.** That a relay had named them by the address which they once announced, and a witness had repeated that. A build that took no relayed word for its address failed three runs of three.
In the log that was read, each word came straight from an outsider.

**Cause.** A capture on the router showed whole TCP and UDP exchanges at the old address, to the end of the run. The outsiders shared the router's link, and still sent to its hardware address.
Its forwards matched any destination, so its replies bore the old one. The witnesses told the truth.

**Check.** Once the router dropped packets for the address that it had lost, as a provider would, the unchanged program kept the new one in three runs of three.

**What stays.** While both addresses work, a node may go back and forth between them. No request was seen to fail by that.
