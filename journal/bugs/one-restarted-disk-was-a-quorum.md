# One restarted disk was a quorum

**Found by** an independent test of quorums, four ways: a backup of a recovery's lone survivor, the founder's first backup at R = 2, the same at R = 1
after `raise-replicas`, and an old disk beside an emptied one at R = 2. Each answered wrongly or overwrote the live ring, and `check` passed.

**Cause.** A roster of one or two was a quorum if all answered and half were intact. A sole member then seated each new run in a new epoch, asking
nobody, until its epoch was the highest.

**Fix.**
- Two seats: both are intact. One fresh member was [not enough](a-pair-counted-a-blank-member.md).
- One seat, R above 1: a restarted member is blank.
- One seat, R = 1: it votes blank until it has asked its ring neighbours. One that remembers no node and was given none to join serves after a second,
  and takes its seat again within the same epoch.
- A roster of one or two that ends without this member's seal has its records set aside.

**Wrong turns.** Not seating the lone node's new run left its range `moving` for ever. Seeds reach the core only once they answer, so at first a
founder with silent seeds took itself for alone. Sparing the founder's first run by counting boots spared its second too.

**No fix is possible** for a backup at R = 1 from while the founder was alone, started with no `--join`, until a peer reaches it. Its disk, flags and
inputs are exactly those of the only node of a ring after a restart, which must serve. It no longer outranks the ring, and what it took is set aside.

**Nor for a snapshot** at R = 1 that no neighbour remembers as old. Promise 9 has the only replica acknowledge a put of its own client with no other node in reach. Let it then crash, and come back on a
snapshot from before the put. Every disk and every message is as if the put had never been sent, and then it must serve. Telling a neighbour before each acknowledgement would be a second copy's wait, and stop the range with that neighbour.

**An attempt that failed.** A backup that is copied file by file has new birth times. In a prototype, `state.json` recorded its own, and a folder where the two differed counted as given `--join`,
and never founded a ring. On real processes, with one node at R = 1:

| the folder was | a get |
| --- | --- |
| restarted in place, or renamed | answered |
| restored by `cp -a` or `tar` | refused |
| moved to another file system by `mv` | refused |
| made by `init`, and copied elsewhere before its first start | refused |

Such a move is a copy and a deletion, and the deletion leaves no trace in the copy. So the mark stops a sound ring whose only node gets a new disk, and, at any R, a founder that is prepared on another machine.
It would also miss every snapshot. It was not kept.

**Cost.** A lone survivor, a lone founder at R = 2, and a pair with one emptied and one restarted need `ringkeep recover`. So does a node at R = 1 that
restarts and reaches none of its ring, or restarts between `raise-replicas` and its second copy. A slot has one more flag, which 0.2.0 skips.

**Tests.** `crates/sim/tests/old_disks.rs`, where `known_issue_with_one_copy_*` shows what is left, and the model's `lone-disk` and `pair-old-beside-blank`.
