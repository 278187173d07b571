# A recovery needs word of who is gone

> Superseded by [True names undid a live ring](../bugs/true-names-undid-a-live-ring.md), as to when names are enough.

**Problem.** [`recover` replaced ranges that were served behind a cut](../bugs/recover-replaced-a-range-that-was-served.md). A ring can have [two of three things](no-lease-keeps-promise-9.md#three-things-of-which-a-ring-can-have-two): right answers, promise 9, and recovery of a range whose silent members may be a quorum.
It had given up the first. A lease would give up the second. This gives up the third, which is no promise, and keeps both that are.

## What can a side know?

The first idea was to refuse only where the silent seats are a quorum. `crates/model/src/rivals.rs` moves a range of three seats among five nodes, which may lag or lose their disks, and then tries a recovery on every side of every cut.

| `recover` goes ahead if | a quorum serves on the other side |
| --- | --- |
| More nodes answer than they miss, as before | Yes |
| A member answers, and its silent seats are no quorum | Yes: it lags, and a fellow that moved the range on has lost its disk. |
| A member answers, and so does every node that anyone here has met | Yes: all who met the new members have lost their disks. |
| **An intact majority of the newest roster answers** | Never, in 81,566 states |

The model has no earlier recovery, which [an intact majority may have missed](../bugs/an-intact-recovery-undid-another.md).

So even a lone node with a damaged store can't show that its ring never grew. The rule has no exception: a recovery that is not intact needs `--gone`.
Nor has the model an old disk, which can make an ended roster look intact, as an independent reading pointed out. So an intact one needs `--gone` too, or `--intact`, which has always been the operator's word that no disk is old.

## What the word is

| option | why not |
| --- | --- |
| One flag for every such recovery | It would be passed by habit, on the smaller side too, where a separate flag had stopped that. |
| Name just enough members to break their quorum | They may have been cut off first, and replaced on their side before they died. |
| Name every node that the registers miss | A ring that loses 5% of its nodes an hour soon has thousands, so its operator would always say `all`. |
| Revoke them first | It stops no node behind a cut, and the ring may be unable to store a revocation until it is recovered. |
| **Name every silent member of every lost range, or else say `all`** | Chosen. Names can't be kept in a script. Behind a cut more ranges are lost than the operator can explain, whatever `--range` picks. |

## Beside a region's outage

| event | with a lease | now |
| --- | --- | --- |
| A region is cut off, or most nodes are down, and nobody orders a recovery | Quorums on the smaller side stop after ten minutes. | Nothing changes. |
| `recover --yes` is run on the larger side | It waits over ten minutes, and is safe. | It refuses, and lists the members. |
| It is run on the smaller side | It refuses. | It refuses. |
| Some members are destroyed | It waits over ten minutes. | It takes seconds, with their names. |
| The operator calls running nodes gone, on the larger side | Safe, unless they were frozen with their clocks | **Wrong answers** |
| The same, on the smaller side | **Wrong answers** | **Wrong answers** |

## What stays

An operator's false word still gives a range two rosters, and [the known issue](../../docs/known-issues.md#wrong-answers-and-lost-writes) says so. No rule ends that: a ring that has really lost most of its nodes must be recoverable on that word alone.
A lease would narrow it by one row of the table. But old members can't know whether anyone has said anything, so it would stop them in every long cut, and weaken promise 9 for rings that never recover a range.
