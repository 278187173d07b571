# A recovery can bring back an attempt that was void

> Superseded by [The heir settles a write](../decisions/the-heir-settles-a-write.md).

**Found by** the simulator, and shown on real processes by an independent test of recovery. It is fixed in part.

**How it showed.** An owner was cut off just as it stored a put. The put was shown void, sent to the next owner, and acknowledged under a new version. The other
members died, and the range was recovered from the first owner. The key had the put's value under a version that no client was given.

**Cause.** An owner stores each attempt at once, and a recovery keeps the newest state that its survivors have.

**Why the recovery can't drop it.** Take one world in which the owner's `Accept` was lost, and another in which a member got it, and only the member's reply to the owner was lost.
In the second the entry node counts a quorum of receipts, and acknowledges the write. The owner's disk is the same in both, and it is all that the recovery has.
To drop the attempt in the first is to drop, in the second, an acknowledged write from a node that answers. That is worse, and far more common, as an owner
does not record which of its writes were chosen. The proof that an attempt was void lives on the members that died.

`recover --intact` brings back no such attempt: it reads a majority.

**Fixed: "not applied".** The same path applied writes that had got 503, or had failed their condition at the next owner. The recovery can't tell, but the entry node can:
it knows that it left an attempt behind. Such a write now ends unknown unless it is applied (`Forward::qualify`).

**A wrong turn.** At first a handover could end a failed condition as unknown, when the proof came just before the old owner's refusal (one seed in 10,000). To give
that owner two timeouts in which to refuse [fell short too](a-failed-condition-ends-unknown-beside-a-leave.md).

**Cost.** With no wait for that owner, in 500 seeds of crashes, cuts, pauses and bad lines, 4,941 requests of 246,500 failed, where 4,916 had. In 1,500 of joins and leaves with lost packets, 2,542 of 964,000, for 2,534.

**What stays.** An acknowledged write can come back under its first attempt's version, with whatever followed it lost. The survivor can't prevent that, as shown above, which leaves two ways for the entry node.
Every write to a dead owner could end unknown, which would fail requests at every such death, for one version in a recovery that may lose writes anyway.
Or the second attempt could keep the first one's version. That was weighed and not built: a version is also its attempt's serial, by which owners drop repeats and receipts are counted, and owners of 0.2.0 take no other.
Gets and digests also take one version for one place in a key's history, so that would have to be model-checked first.

**Tests.** `a_write_that_a_recovery_brings_back_was_not_reported_as_refused` and `a_condition_that_fails_after_a_handover_is_reported_as_failed` in crates/sim/tests/dead_owners.rs, and for what stays
`known_issue_a_recovery_brings_back_an_attempt_that_was_void` in crates/sim/tests/long_shots/orders.rs.

## Why `internet-relays-die` can't always pass

It kills a member under conditional writes, and allows no unknown outcome. Take a put-if-absent that was sent to an owner, which then fell silent. A rival's put succeeds at the heir, and ours fails its condition there.

1. It was not applied on the live ring, so it can't be acknowledged.
2. In one world the owner died before the put came. In another it stored the put, and died before anything left. No live node can tell them apart, and the answer is due by the deadline.
3. In the second, a later recovery from that owner must keep the put, as shown above. So "condition failed", which means never applied, would be false.

That leaves "unknown". To store last at the owner only moves the doubt to whichever member stores first. So the scenario can always pass only if a refusal ceases to hold through `recover`, or a recovery may drop a survivor's acknowledged writes.
Both would trade safety, so neither was built, and the scenario is unchanged. In three of six runs a conditional put that was sent within a second of the kill ended unknown.
All six, on a starved machine, also failed other requests and settled late. This argument does not cover those, and they were not traced.
