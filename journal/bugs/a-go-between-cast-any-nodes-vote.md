# A go-between cast any node's vote

**Found by** reading, while every kind of message was being classed. [The list](../decisions/what-one-node-can-change.md) had called relaying a hint.

**How it showed.** A `Relayed` message names its own sender, and any node may send one. So one changed program could speak as every member of a range, and be its own second word. Promise 15 did not hold at all.
The simulator's liar never tried it. A test of the transport even demanded that such a message arrive.

**Cause.** Only writes had an endorsement, and only a read-only go-between needed one.

**Fix.** Every relayed message ends with a MAC under the secret that its two ends share. Once the ring requires 0.5.1, the transport drops one that has none.
A member that passes a stray accept on had posed as a go-between. From then on it says that it is a member, as it does for a busy orderer, and the receiver checks its seat.

| option | verdict |
| --- | --- |
| Count no relayed vote | A pair that can't talk would lose its quorum. |
| The sender's credential with each | It adds 200 bytes to messages of about 100, on lines that are relayed because they are full. Without it a go-between can make up a sender that has no seat, as an invitation's holder can. |
| **The MAC alone** | Taken. Writes keep the credential. |

**Test.** `a_go_between_casts_no_other_nodes_vote`, in crates/net/tests/transport/go_betweens.rs. Its neighbour now demands that an unendorsed write be dropped.

**Cost.** 9 bytes and two HMACs at each end of a relayed message, and one key agreement for a pair that has had none lately. A gateway's readers hand such packets to the node's thread. None of that was timed.
