# One start without `--gateway` locked a gateway out

**Found by** an independent test of access control.

**How it showed.** A gateway whose invitation had expired was started once as a member, and refused. It was then refused as a gateway too, for good.

**Cause.** A join wrote its new key over `node.key` before any seed had answered.

**Fix.** A new key lives in memory until a seed admits it. That holds for the second key of a join too, the chosen one.

**Cost.** None.

**Test.** `a_gateway_that_is_refused_as_a_member_is_still_a_gateway`, in crates/cli/tests/node/invitations.rs.
