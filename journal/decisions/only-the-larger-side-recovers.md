# Only the larger side recovers unasked

> Superseded by [A recovery needs word of who is gone](a-recovery-needs-word-of-who-is-gone.md).

[A third of a ring could recover it behind a cut](../bugs/a-cut-off-third-could-recover.md). [The first rule](a-recovery-reads-caches.md#a-node-that-sees-a-sliver-of-the-ring) spared the guide's own case, three survivors of seven.
But those three see just what they would behind a cut, so no rule can pass the one and refuse the other. The rule is now to refuse unless this side is plainly the larger.

Counting is the hard part, as a side forgets the other. It replaces silent members wherever it has a quorum, and drops them from its tables.
A model drew random cuts, 1,000 for each row or 200 for 2,000 nodes, after such repairs. It gave a register only as many successors as there are copies. These are the shares of cuts in which the side was **not** refused:

| nodes, copies | the side | the first rule | most of the named answer | with registers | and by keys (chosen) |
| --- | --- | --- | --- | --- | --- |
| 7, 7 | 3 | 100% | 0 | 0 | 0 |
| 3, 3 | 1, and 2 newcomers | 100% | 100% | 100% | 0 |
| 11, 3 | 5 | 100% | 9% | 0 | 0 |
| 21, 3 | 10 | 100% | 23% | 6% | 6% |
| 200, 7 | 96 | 100% | 22% | 0 | 0 |
| 220, 3 | 105 | 100% | 78% | 78% | 16% |
| 2,000, 7 | 800 | 100% | 0 | 0 | 0 |
| 2,000, 7 | 960 | 100% | 10% | 10% | 0 |
| 2,000, 7 | 1,100 | 100% | 100% | 100% | 100% |

What passes is within a few percent of half. In the ring of 220, such a side serves most of the keys.

| option | why not |
| --- | --- |
| By keys alone: refuse if the silent may serve half of them | No two sides can both pass, whatever they forget or take in, so it is the rule from 100 nodes on. In a ring of seven, two dead neighbours' ranges have half of the IDs one time in nine. |
| Registers at any size | A large ring soon has more former nodes than present ones. Its operator would pass the flag by habit. |
| Count a node as dead if its host refuses a connection | So does a firewall that rejects, and the router of a node behind relays. A machine that is really gone refuses nothing. |
| Count a node as dead if it said goodbye, or is revoked | It may have started again behind the cut, and not have heard. |

An independent test then cut five neighbours off a ring of 16 that ran 0.5.0, upgraded them, and recovered there, 5 times of 5. Registers begin with 0.5.1, so only four of the eleven were counted.
Until the ring requires 0.5.1, a check now gives no such count, and a ring of any size goes by its keys (`a_ring_that_has_kept_no_registers…`).

**What stands.** A small side that takes in more newcomers than the other has nodes passes, if it serves any hundredth of the keys. And the larger side may recover a range whose quorum is on the smaller, which is [another matter](a-lease-would-stop-old-members.md).

**Cost.** A script that recovers three survivors of seven, or one of three, needs `--most-are-gone`. A dozen of the project's tests did.
