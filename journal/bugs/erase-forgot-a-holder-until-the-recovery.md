# `erase` forgot a holder until the recovery

**Found by** an independent test of [the fix before](erase-forgot-a-holder-with-its-neighbours.md), on real processes, 2 times of 2.

**How it showed.** In a ring of 20, a key's owner was switched off. Its ten predecessors and its successor then lost their disks. Eleven ranges had no quorum, but the key's own served.
`erase` exited 0 and named nobody, while the owner's files had the value.

**Cause.** Neighbours that lose their disks together lose a quorum too, but `erase` looked only for the recovery that follows.

**Fix.** A range with no quorum, or with no holder, in either of its walks counts as a node that is away. No revocation removes that, so one that was made after an earlier recovery does not hide a new loss.
A recovery during a walk leaves no gap: the status that shows the range served also shows the recovery.

| option | why not |
| --- | --- |
| Refusing to erase | The running nodes would keep the value for as long as any range is down. |
| A new field in the reply | A program of 0.5.0 would not read it, and would call the erasure complete. |
| Only a range with blank or missing copies counts | It is a guess at which losses are harmless. Silent members make `erase` exit 4 anyway. |
| One look | A range that moves while its members are asked seems to have no quorum. So they are asked up to three times more. |

**Tests.** `a_range_with_no_quorum_counts_as_a_node_that_is_away…` and `an_erasure_looks_again…` in crates/api.

**Cost.** `erase` exits 4 while any range has no quorum, even one whose disks are all there. Each walk takes a census twice, and three more round trips beside such a range.
