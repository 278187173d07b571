# A partial cut passed for a full router

- **Found by:** An independent test of cuts between members.
- **How it showed:** Two servers with no router could not reach five others for about a minute. They blamed a router's table, and sent everything through relays, which lasts six hours.
- **Cause:** Strangers that answer only by a detour counted as proof, and those beyond a partial cut do just that.
- **Fix:** Between the two rounds of hails, the transport calls peers that it is hearing from eight new UDP ports. If six are answered, the table has room. The call is a datagram from nobody, which any node answers with a challenge.
- **Rejected:** To end the tunnel once direct calls work, since the tunnel itself drains a full table. To test by TCP, since a carrier's NAT may count each protocol apart.
- **Test:** crates/net/tests/crowding.sh, which also shows that a node that can begin no new flows is still found out.
- **Cost:** Eight datagrams, up to four times, for each suspicion.
- **A lead, not traced:** In the test's first draft one node behind the cut dropped new flows inwards too. It did not find its table full in 150 s, with or without this fix. It may have hidden, and then heard its strangers through relays.
