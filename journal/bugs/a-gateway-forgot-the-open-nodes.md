# A gateway did not save the open nodes' new addresses

- **Found by:** An independent test of members behind NAT.
- **How it showed:** In a ring of mostly hidden members the seed died, and the other open nodes were renumbered. Half of the gateways could not rejoin after a restart.
- **Cause:** The list of peers was saved only once over a quarter of it was new. Hidden peers, which can't be called, filled most of it.
- **Fix:** It is also saved once over a quarter of its live open peers are new. That holds for members too.
- **Test:** `a_gateway_saves_the_new_addresses_of_the_few_open_nodes`.
- **Cost:** A few more small writes.
