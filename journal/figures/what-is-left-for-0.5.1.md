# What is left for 0.5.1

[The known issues](../../docs/known-issues.md) list the open bugs that have a test. This is the work that is left besides, the worst first. [Independent tests](independent-tests-of-the-first-mends.md) left leads too.

## Losses and wrong answers with a fix left to try

| what | where it stands |
| --- | --- |
| A write that is made up on a stopped disk | [Refusing a lone state](../decisions/refusing-a-lone-state.md) was built, and failed. [Sums by fellows](../decisions/sums-that-fellows-can-check.md) would tell a made-up put, and no delete, and are not built. |
| A changed program claims a near range, lies about the time, or replays a called-off order | [The list](../decisions/what-one-node-can-change.md) has these. Of [1,250 seeds with an odd node](../bugs/what-an-odd-node-found.md#still-open), two had a wrong answer and two an orderer's panic. None of the four is traced. |
| A starter beside a thawed member, where the ring's lead equals the freeze | [By reading](../bugs/a-starter-took-a-thawed-members-time.md). Saving the lead is not built. |
| A revert just after a suspend | `bears_out` allows up to 2.25 s of lost time, against the promised half second. It has no test. |
| Four leads by reading | `trimmed_to` drops notes before the member has stored the sweep's past. `recover --gone` takes names from a survivor that slept or was cut off. `if_absent_since` can pass after a recovery that kept an older grave. Waiting bundles skip the check for a withdrawn token. |

No fix is known for old members whom an operator [falsely calls gone](../decisions/a-recovery-needs-word-of-who-is-gone.md), for [clocks at under half speed](../decisions/an-old-write-replaces-no-newer-one.md), or for the kernel's buffers.

The promises gained two lines that a second reader called new limits: a cache stays while its range has no quorum, and a set-aside record stays until it is removed. Both keep last copies, against promise 3's two days.

## Changes that no independent test has tried

[The latest tests](independent-tests-of-the-speed-changes.md) tried the rest.

- The last mends of `recover --gone`, of `erase`'s registers, of ages after a start, and of the gauge behind relays
- Seals that are finished by digests, attested rosters, suspends and far tellers, which [a test aimed at](independent-tests-of-the-second-mends.md#tests-of-the-mends) and could not confirm that it reached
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

- The cases of full nodes three times each on the last build: five of the six ran once there. Nor small memory, a slow processor or capped links with full ranges.
- 2,000 joins into a loaded ring, a power cut in a storm, and `PLAN=bare` on real processes. The cost in time of the later mends, imports above all.
- A real node with a changed program at seven copies, under faults.
- A gateway's refusal of its excess among real members, and etcd beside this code.
- The README's test command on 2 cores.
- The fault suite at full size on a quiet machine, and most of the older cases. Those that recover without `--intact` now need `--gone`.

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
