# `--map-port` let a short lease lapse

- **Found by:** An independent test against the standards for PCP and NAT-PMP.
- **How it showed:** A router granted 60 s, and the node's port was closed half of the time.
- **Cause:** The node renewed every two minutes, and never read the granted lifetime.
- **Fix:** It asks again when half of what is left has passed, if that is sooner, and at most once a second. So a renewal that fails is tried again in time.
- **Test:** The `nat-pmp` router of crates/net/tests/routers.sh, which now grants 4 s.
- **Cost:** None.
