# Revocations are stored in the ring

**Problem.** A retirement lists the notices that stay, and gossip can't show that no absent node holds another. [Waiting an hour for lost nodes](../bugs/a-retirement-trusted-two-nodes-that-lagged.md)
still voided a revocation once they were forgotten, and [blocked retirements after a theft](../bugs/a-retirement-waits-for-a-shut-out-node.md).

**Change.** The ring keeps a log of notices in records of its own, and adds to it by conditional writes (`crates/node/src/notice_log.rs`). A revocation is gossiped first, and is done
once it is in the log. A retirement goes into the log first, and only if it keeps all that is there. So of two that race, the retirement is signed again or the revocation fails.
It needs no new safety rule: it rests on promise 1.

| choice | other options |
| --- | --- |
| One log, in pages of 256 KiB | A key for each revocation can't be listed, or ordered against a retirement. One record holds about 8,000 of the 16,384 notices. IDs alone would fit, but can't put a notice back in force. |
| Keys of 1,025 bytes | Any prefix collides with keys that rings already hold. Every release refuses longer keys at the entry node alone, and stores them like any other. |
| Refuse a stale retirement, and sign again | Closing the log to the key first leaves it half retired if the command dies. The price: a thief who revokes without pause forces `--now`. |
| Each store copies all of the node's notices | A task on every node would also bring in those of 0.3.0, but has 10,000 nodes read one key. A retirement waits instead until the live nodes' notices agree. |
| The log begins once the ring requires 0.4.0 | See below. |

**Mixed rings.** An owner of 0.3.0 lists every record to a client of 0.3.0, and no key or ID escapes that. My first build began the log once every known node was upgraded. But one that joins later could
own the page, and put a line into an export that `import` refuses. Barring such a node from that one range would fail `check`. So the first `revoke` or `retire` that finds no older node signs
`require-version 0.4.0`, which 0.3.0 obeys. Until then a revocation must reach a neighbour and read from a quorum, and a retirement needs `--now`.
That requirement now turns trails on too, so [only an operator signs it](turning-trails-on.md).

**What stays.** A revocation from before the log, or one whose command failed, is undone if only absent nodes have it. Nothing in reach shows that it exists, and on its return it can't be told from a thief's.
The same goes for an added key that nobody in reach has heard of, which fails closed. A node of 0.3.0 can still list a page if it owns that range in spite of the requirement: in the seconds before it obeys, or with no upgraded member to take over.

**Failed at first.** `check` counted the page as a record. Members now leave reserved records out of their counts, and keep them in their digests.

**Size.** About 450 lines added and 150 deleted, besides tests. The core has 30 of them.

**Tests.** `crates/cli/tests/node/retirements.rs`, and the scenario `upgrade-revocations`.
