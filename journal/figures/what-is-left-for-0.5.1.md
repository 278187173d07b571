# What is left for 0.5.1

[The known issues](../../docs/known-issues.md) list the open bugs that have a test. This is the work that is left besides, the worst first. [Independent tests](independent-tests-of-the-first-mends.md) left leads too.

## Losses and wrong answers with a fix left to try

| what | where it stands |
| --- | --- |
| A write undoes a newer one if all of its key's members' clocks run at under half speed | [Any bound leaves some rate](../decisions/an-old-write-replaces-no-newer-one.md), and a lower one refuses more sound writes. |
| A write that is made up on a stopped disk | [Refusing it was built, and failed](../decisions/refusing-a-lone-state.md). No rule on today's disks can tell it. Shares of a key, with a refusal of what they can't check, might, and are not built. |
| A changed program names a roster for any span; a called-off order is replayed | [The list](../decisions/what-one-node-can-change.md) has these, and the other entries that have no guard. Messages to entry nodes, the clock and the overlay are not yet classed. |
| Seeds 81001067 and 81001668 | [Each failed a request](../bugs/a-range-moved-onto-paused-nodes.md#fresh-seeds-for-this-fix-and-that-of-slow-clocks), with no wrong answer. Neither is traced. |

The promises gained two lines that a second reader called new limits: a cache stays while its range has no quorum, and a set-aside record stays until it is removed. Both keep last copies, against promise 3's two days.

## Changes that no independent test has tried

[The latest tests](independent-tests-of-the-speed-changes.md) tried the rest.

- Unchecked mandates, and a dismissal from behind a NAT
- The turns that ranges take after a cut, the questions to a swamped node, and the ticks that order undated caches
- A gateway as its own hub under faults, and memory snapshots under open lanes
- Seats for far readers in a ring that mixes releases

Several new tests were never seen to fail without their fixes, among them the transport's two of nodes that are off a roll, the story of a rolling restart, and the node's `a_get_that_arrives_during_a_pause…`, `an_overtaken_get…` and `many_connections_take_turns…`. [Those of erasing and of the commands](tests-of-erasing-without-their-fixes.md) now have been.

## Refusals that the ring's clock still causes

None of these was tried, and none loses a write.

- A sound node that returns after its fellows have restarted breaks the time, which voids the writes in hand for its ranges. It could learn the present roster first.
- A write is refused if its node had not heard of most of the key's members, or had missed them, as it arrived. After a cut, a member of a large ring asks only the first 64 absent nodes for the time, by reading. That may be part of the refusals below.
- Two seeds of 0.5.0 had messages that fed on themselves. They no longer replay, and none of 3,100 later seeds had that.

## What the run of 20,000 left

[It had no wrong answer](where-the-time-goes.md#the-fourth-run). None of these is traced:

- 14 requests were refused while 2,000 nodes joined, and writes' p99 rose to 527 ms.
- 337 were refused outside a cut after its first 10 s. In the 45 s after it healed, 8,573 were refused and 157 ended unknown.
- A gateway that had been offered twice its limit served 55,000 of 68,000 a second in the next 12 s, where it had served all. Its mend came later.

## Not run

- A gateway's refusal of its excess among real members, and etcd beside this code.
- The README's test command on 2 cores.
- A large campaign of fresh seeds, the fault suite at full size, and most of the older cases. Those that recover without `--intact` now need `--gone`.

With 200,000 records, 200 joins were still moving ranges after 110 s, where 0.5.0 rested after 79 s. That is one run of each, on builds and cores that differed. A second try, `ringkeep-load bench storm --nodes 8 --joins 200 --keys 200000 --seconds 15` on five crowded cores, was stopped after eight minutes, before even 0.5.0's run had ended.

## Scenarios that fail by chance

On a machine with a load of 150 to 270, 11 and 6 of about 80 short scenarios failed, with no wrong answer. Three of the six were refusals within the same four seconds. None was traced further.
`internet-orderers-replaced` failed in both, and then passed 6 runs of 6 on cores of its own, as it did for 0.5.0. Its time to heal was 8 to 16 s for either.

`internet-disk-altered` failed once in a whole run of CI, at a load of about 110: a put was refused after 2.75 s, while its range was taken over from the damaged orderer. It was not traced. Alone, it passed 4 runs of 4, as did 0.5.0.

## Leads in the packages

These were only read, and are neither shown nor ruled out.

- `--promote` counts nodes that were upgraded by hand, which can hide a package that crashes.
- A refused node or a copied folder is restarted every 10 s for ever. An upgrade or a reboot ends a `leave` unseen.
- The index has no `Valid-Until`, and no page says how to replace a stolen signing key.
- systemd may start the upgrade timer's first wait again at each reload, so a machine that is behind could take several releases in a day.
- `erase --archive` locks through a read-only descriptor, which NFS refuses. A scrub may read from memory on a kernel with pages of 16 KiB.
- `--map-port` tries no NAT-PMP if a router drops PCP silently.
