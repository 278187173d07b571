# Sums that fellows can check

> Superseded by [Refusing a lone state](refusing-a-lone-state.md), as to what is left to try.

**Problem.** A write that is made up on one stopped disk is believed if the range can't do without that disk, as after a power cut. It may be a true one that an old disk has forgotten.
[An earlier entry](an-orderer-knows-its-own-writes.md) sketched a fix. This is its model. **No design ends the wrong answer, and none is built.** It is now a known issue, with `known_issue_made_up_writes_on_a_needed_disk_are_believed`.

`crates/model/src/made_up.rs` tries each design on every ring in which a new orderer needs all the disks that it reads, one alone has the latest state, and one is old or edited.

| design | how a lone state is judged |
| --- | --- |
| Sums, as sketched | Each member gives the orderer a key that it never stores. A record has a sum for each, and counts if another member finds its own. |
| Shares | The orderer draws one key, and each member stores a share. Any two shares give it, and one disk's gives nothing. It keys the hallmark that records already have. |

With seven seats, the rings that end badly:

| design | rings | acknowledged put lost | made-up put served | acknowledged delete lost | made-up delete served |
| --- | --- | --- | --- | --- | --- |
| Believe it, as today | 33,600 | 0 | 6,720 | 0 | 6,720 |
| Drop it | 33,600 | 26,880 | 0 | 26,880 | 0 |
| Sums | 33,600 | **720** | 0 | 0 | 6,720 |
| Shares | 33,600 | 0 | 180 | 0 | 6,720 |
| Either, and no write until most members have keys | 22,050 | 0 | 0 | 0 | **4,410** |
| The same, and an absence is not believed | 22,050 | 0 | 0 | **17,640** | 0 |

Three and five seats give the same pattern.

## How it fails

- **As sketched, it loses writes.** An epoch's first ballot gathers no promises, and its seal may have been answered by members that have left. A write then has too few sums, and is dropped beside an old disk.
- **A removed row has nothing to carry a sum.** It looks like a delete whose grave has been purged, and which an old disk has forgotten. A sum on the horizon would guard only records that are younger than the horizon.
  So the editor can still delete nearly any key, unless deleted keys may come back.
- A recovery may have no second survivor with a key, and a last copy never has. The model leaves those out.

## What the half that works would cost

Sums take 24 bytes in every record, for good, which is 336 GB for seven copies of 2 billion. They also take six hashes of about 170 ns a write, and a round trip to a fellow for each lone state.
Shares cost a write nothing, and are the better design. They need secret randomness in the core, a share in every slot, seal, merge and promise, hallmarks that cover the value and are never trimmed, the switch, and a wait for keys at each new roster.

Either changes how a new orderer picks a key's state, where a mistake loses acknowledged writes. And no accident makes up a write with all its hashes: it takes a person who can edit that node's folder.
That person has its key, and can as well run a changed program, which [orders what it likes](what-one-liar-is-left-with.md).
