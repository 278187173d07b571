# Relays behind a router that rewrites sources passed no answers back

- **Found by:** An independent test of members behind NAT.
- **How it showed:** Three of four open nodes saw every caller at their router's private address. Once the fourth had died, nearly every get failed, while each hidden member listed three relays.
- **Cause:** A relay vouched for the source that it saw. A tenant's direct answer to that went nowhere, and the relay dropped one through itself as a way into its home.
- **Fix:** For a source of narrower scope than its own address, the relay names the address that the caller announces, and turns that back into the source when the tenant answers (crates/net/src/transport/masked.rs).
  The wire is unchanged, so only the relay needs this release. To have such a node refuse to relay was rejected: this ring would have had no relays left.
- **Test:** The second ring of crates/net/tests/relays.sh.
- **Cost:** Such a relay remembers up to 8,192 callers.
- **What stays:** A tenant still judges a relay only by its leases.
