# An older node's write had no way round through a read-only member

> Superseded by [The core mixes only with 0.4.1, and writes only with trails](../decisions/mixing-only-with-0.4.1.md).

**Found by** reading [the fix](a-read-only-go-between-made-up-writes.md) that caused it.

**How it showed.** A ring had one writer and two read-only members. With the path from a gateway of 0.4.0 to the writer cut, 68 of its 100 puts ended 504. So did 44 through a member of 0.4.0, and 52 through one of 0.3.0.

**Cause.** A read-only go-between was believed only with the sender's endorsement, and earlier releases make none.

**Fix.** An owner spares such writes while it knows, at first hand, a node of an earlier release that may write. A changed program could use that node as its go-between anyway, unless some node has been shut out.
A new run shows itself by 16 bits of its boot, which are sealed in each opening. Until a member knows one older writer, it asks each older peer for its credential.
Each ring now takes all 100, the last two after their owner has restarted.

| not chosen | why |
| --- | --- |
| Believe all until `require-version 0.4.1` | A new ring does not require that, so the hole would be open in most rings. |
| Go by the release in the table | A changed program can list a false member. |

**Cost.** Two runs of one node have 48 random bits to differ in, where they had 64. One older run in 65,536 passes for new, and so is not spared.

**What stays.** An owner that has heard no older writer since it started, or for 30 idle minutes, still drops the write. All that it has then comes from the read-only member, which could have made all of it up.

**Tests.** `an_older_nodes_write_passes_*` and `known_issue_an_owner_that_has_met_no_older_node_*`, in crates/net/tests/transport/go_betweens.rs, and `an_older_member_is_asked_*`, in crates/net/src/transport/tests.rs.
