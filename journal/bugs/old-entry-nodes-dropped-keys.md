# A gateway of 0.3.0 applied a keyed write twice

> Superseded by [The core mixes only with 0.4.1, and writes only with trails](../decisions/mixing-only-with-0.4.1.md).

**Found by** a reading of the limits, and then shown on real processes. After `require-version 0.4.0`, a put that was sent again with its `Idempotency-Key` through a gateway of 0.3.0 undid a later edit.

**Cause.** That release drops the header, and owners took its writes.

**Fix.** An owner can't tell which of its writes had a key. So where trails are kept it refuses them all. They are the only ones with no date.
Before that, no key is honoured through any node. This also keeps a proxy in front of such a node from dropping a condition unseen, though only after the switch.

**Test.** `once_trails_are_kept_a_node_of_0_3_0_only_reads`. Two `upgrade` scenarios sent writes through such nodes. They now send them only reads, and one demands that a put is refused and leaves nothing. A second reading found that those reads had been left out of the load, and they were put back.

**Cost.** Clients of a node of 0.3.0 can only read after the switch. Their writes wait out the deadline and get 503, which does not say why.
