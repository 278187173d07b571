# What the seeds missed

All figures are simulated. Seed numbers are left out, since a seed's story changes with the code.

## The problem

The first release passed 100,000 seeds and lost acknowledged writes in five ways. None of those needed luck. Each lay outside
what a seed could do or a check could see.

| fault | how it got past | now |
| --- | --- | --- |
| Empty disks vote | The simulator copied the old promise's limit of one bad host, so two blank disks never met. | Any number. A `blackout` crashes laggards, lets writes pass, and brings the laggards back first with the blank disks. |
| Two runs taken for one | It takes one late promise, a seal and a restart on an old disk, within one bid. | A script, and the model checker. |
| Memory snapshots | A crash always ended a run. | `revert`. |
| A roster shrinks to one host | Labels never changed, and the check of promise 2 asked for two hosts because "a roster may shrink". | `relabel`, and checks against every roster that a disk was given. |
| A join weakens a range | Promise 9 was checked by failed requests alone, and a weak range fails none. | Copies of quiet keys are counted at each new roster. |
| Joined fences, hubs | Both began past thresholds that 26 nodes never reached. | Thresholds are drawn for each seed. Fences are no longer joined. |

The common cause: the simulator's limits and checks were fitted to what the code did, and nothing counted what seeds reached.
A campaign now fails if a mode or a plight never occurs. Of 6,000 seeds, 589 had several blank hosts, 243 a blank majority, 305 an
old disk beside a blank one, 1,363 a hub's answer, 943 large-ring mode, and 614 a write refused for lack of hosts.

## Snapshots without cloning a node

| option | why not |
| --- | --- |
| Derive `Clone` through the core | Every later field would have to follow, for a test's sake. |
| Log one node's inputs and play them again | It must know every call that a driver makes, and goes wrong silently when one is added. |
| **Run the seed again up to that moment, and take the machine** | Chosen. It needs only the determinism that a test already checks. A seed has two reverts at most, as each replays those before it. |

A reverted node whose clocks went back too can do harm before anything gives it away, and the promises say so. Seeds therefore
keep it from all but pulses. That tests less than it may seem, so scripts cover the first packets without it.

## Judging from disks

Checks used to go by nodes' status, which a crashed or wiped node doesn't give. The simulator now reads rosters from the batches
that nodes write. That gives the true newest roster for deciding whether an operator may step in, and the true majority for promise 2.

## What the wider seeds found

| bug | how it showed | rate |
| --- | --- | --- |
| An owner that every member answered never gave up, though most were blank | The range showed no lack of quorum, and could not be recovered | with the next, 18 in 5,000 |
| A late blank vote from an earlier roster marked a member blank for good | No seal had a quorum once that member restarted | |
| A run was seated before its disk had recorded it | A plain power cut left the seat blank, and the range stuck | 1 in 8,000 |
| The same, for a restarted run that its owner knew only by hearsay | The same | 1 in 35,000 |
| An owner that had forgotten old senders refused the incarnation in its own seat | Writes ended as unknown on a healed ring | 1 in 8,000 |
| An owner made way for a dead member that had shared its IP address, and the next owner handed the range back | 64 ballots, and the member was never found dead | 1 in 35,000 |
| A get of a hot key asked the same wrong nodes until its deadline | A failed get on a healed ring | 1 in 6,000 |
| A recovery that had copies to mend outlasted one request's deadline | The command gave up on it | 1 in 10,000 to 25,000 |
| A newcomer called a copy done when only a part was, or when it had been done long before | A join or a leave lowered the number of copies | 2 in 25,000 |
| A capped table missed a leave, and vouched for the node | A write ended as unknown with no fault under way | 1 in 5,000 runs of joins and leaves |
| Peers cleared a reverted node whose wall clock had leapt by 2 to 5 s, or of whose clock they knew nothing | Stale reads and lost writes | 8 in 6,000 |
| A packet overtook the one with the pulse | A reverted node and a laggard gave a stale answer | a script |

## 200,000 new seeds

At `4722845`, 8 of seeds 9,100,000,000 to 9,100,199,999 failed, none with a wrong answer or a lost write.

| seeds | cause | outcome |
| --- | --- | --- |
| 4 | The simulator forgot at a restart that a machine's clock had been wrong | Mended |
| 1 | Two sweeps timed out on a far node that was leaving, so it passed for stalled and lost its seat before the copy | It now takes four |
| 1 | Half of a roster of four was blank, and the hollow half still made a quorum with it | Fewer than half may now be blank |
| 1 | The only member of three with the first state was blank, and the former member that had it was wiped too | Open. The range has a quorum and no records, so it stays stuck. |
| 1 | Two nodes of a ring of three restarted 3 s after it formed, before they had stored the third's address, and it had taken them for departed | A short list of remembered peers is filled from the rosters |

## A dead node's last answer

Seed 8400590713 at `1ffa8c0` failed with "a leave never ends". A destroyed node's `Pong` reached an owner 8.3 s late by the owner's
clock. It counted as proof of life, and the detector then left the node alone for twice that round trip, 16.5 s. A member that is
silent but not dead keeps its seat, and beside it the leaver's seat could not be swapped without losing a majority of full copies.

The rest is now at most 5.6 s, as between pings of a dead node that still sends. Only answers later than 2.8 s are affected, and their
cost under overload was not measured. The seed's trace is the same up to the end of that rest, 11 s after the faults stop. The verdict
then comes at 49.6 s where it came at 59.6 s, and the leave ends at 54.6 s.

## Asking peers about a leap of the wall clock

A wall clock that leaps ahead may only have been set, or the machine may have been restored from a snapshot.

| design | result |
| --- | --- |
| Ask peers whether they find this node's clock behind | 8 wrong answers in 6,000 seeds. |
| The same for leaps of 30 s or more, with every answer agreeing (`8b5d5cd`) | 2 in 3,000. The node went on taking writes under serials that it had used. A peer that has just heard it, or has never learned its clock's rate, vouches for it, and a node with no ranges has nobody to ask. |
| Any leap ends the run (`0677672`) | Safe, but the fault suite's `clocks` failed 7 of 7,147 requests, and wrong clocks must not fail any. |
| **The node judges its peers' clocks by its own memory** | Chosen. Nothing that it does after the revert can spoil that evidence. Answers repeat a nonce from the wall clock, two must agree, and until then the node is cut off. |

The last is fooled only if two peers' clocks stood still for as long as the node lost.

## A cure that was worse

A reverted owner sweeps its own copy under its old ballot, with a sequence number above the write that it has forgotten. That
outranks the write even after the node has become a new run, which an old disk alone never does.

The first cure made a node blank wherever it had written last, once peers found it behind. But a slow or frozen clock looks the
same to them. 7 of 10,000 seeds then needed an operator after losing only a minority, and a blank owner beside one old disk could
lose writes that were safe before. It was dropped, and the case is a stated limit.

## Where the checks were wrong

- A put was called late although it had been ready to leave when its node was paused. No program can prevent that.
- A lossy recovery may go back to an attempt that was void, so one value can then show under a second version.
- Members that have just come to share a host keep their seats until they are replaced, so a majority of seats is briefly on fewer hosts.
- A node whose clock had run slow ended its run a moment after the ring had been judged healed.

## Removing clauses

Matching source text took a build for each clause, so CI never ran it. Named switches share one build. Trying 64 seeds and then
every script still took 11 minutes of processor time, much of it on clauses that nothing caught, so the run now records what caught
each clause and tries that first. All 70 then take 51 s.

The hubs' freshness rule fell to seeds only after 232 to 1,408 of them. Three scripts that held reports back missed it: a hub's own
reading cools the key, and the askers then went to the members. Sixty puts under reordering, each followed by four gets, catch it.

## Large rings

A profile of 4,000 nodes is flat: no function of ours has over 4%, and page faults have 10%. Memory is what keeps runs from
sharing a machine, and 1 GB of 3.3 was the same preloaded rows on seven disks, which now share them. A run of 20,000 still takes
19 GB and 14 minutes of processor time.

The first model of sessions charged 200 bytes for each address not met in 30 s. The transport now keeps a session for 26 minutes,
which no run lasts, so the cost of openings is worked out from the rate at which a node meets addresses.

With 200 nodes on `wan.json` for 60 s, real processes sent 17,570 bytes a second at the median and 18,952 on average, and the simulator
counted 17,455 and 17,408 (one run each). The real ring was young and still moving ranges. At that size no session is
opened, so that part of the model is untested. Writes' p99 was 352 ms against 338, and gets' 298 against 229, which is not explained.
