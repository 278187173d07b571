# Behind a NAT that rewrites ports, lookups of several hops got no answer

- **Found by:** An independent test of members behind NAT.
- **How it showed:** In a quiet ring of 21, up to half of such a node's lookups by fingers were slow or got 503.
- **Cause:** The first hop named the asker by its datagram's source, and the owner answered there. The router had lent that port to the first hop alone.
- **Fix:** A member names its announced address in the query, unless the first hop is likely the owner. A gateway asks for the answer through the first hop too. Some retries take the other way. Earlier releases honour both fields.
- **Test:** `lookups_of_several_hops_are_answered_behind_a_nat_that_rewrites_ports`.
- **Cost:** About 45 bytes on the first of several hops. The answer to a gateway's lookup of several hops is sent both ways.
