# The judges of 0.5.0, tightened

A review of 0.5.0 named 18 tests and judges as weak. These are the ones of the fault suite and the long stories. The simulator's liar, its altered disks, ages, restarts, hashing and rare seeds have entries with their mends.

| weak how | now |
| --- | --- |
| The flash crowd stopped at its first good seed. | Twelve seeds always run, and none may collapse. The rate of seeds that meet all figures was not measured again. |
| A scenario with a known issue could fail 2% of its requests, or answer late. | It may fail 1%, and answer none late. The measured rates are 0.1 to 0.3%. `internet-bare-quorum` stays out of CI, as it fails its own limit in most runs. |
| Any write could end unknown within 5 s of a fault. | The full suite allows none, but in upgrades. With no allowance, `upgrade` from 0.4.1 had two such writes. Short runs keep the allowance until a full run has shown that none is needed. |
| No import met a range that had stopped. | `import-outages` keeps most nodes down for 15 s. The records must be right, and whole unless the import says otherwise. |
| The story of members that stop gives its last check 600 s. | Not changed. The time is not yet derived from the bytes and the cap. |
| The stories of forgetful orderers accept any version that came through the reverted run. | Not changed. They do so only after a forgotten delete, where a put if absent truly holds, and the history is checked too. They don't assert who applied it. |
| The test of old disk formats judges no gets under load. | The `upgrade` scenarios judge every get through the moves to formats 4 and 5. The flood across an internet is still only simulated. |
| `website-stops` alone opens lanes under load. | The review asked for nothing. |

## What the new import found

Its first staging killed one member of three for good and restarted another. That is a stated limit, and the range waited for `recover`, so the import gave up and exited 3, truly. The staging now brings every node back.

It then failed on routes, in three runs of three, and in one of three on e030977b. The script lifted the emulated uplinks before its export, which put a ring that had no emulation *onto* the emulated internet.
Seats then moved for distance, where the judge demanded successors. Plain `import` had the same fault, and is not in the short suite. Both now leave such a ring alone, and passed two runs each.
In two of those six runs, a newcomer also refused up to 138 requests just after the emulation began. That was not traced.

## The full suite

It was begun at 93bbd6b5 beside builds, at a load of over 200, and stopped after eight scenarios. `marathon-gentle` and `marathon-crowded` had 3 and 1 requests refused.
In the first, newcomers took 3 to 4 s to listen, and gets that asked a member once took 1 s, so the nodes lacked processor time. That run shows nothing, and the suite has yet to run on a quiet machine.

## A story that passed by luck

`a_gentle_copy_is_paced_by_the_bytes_that_come` gave one seed 30 s, and failed after unrelated changes with 2,095 of 2,100 copies made. Builds from before those missed in 3 to 7 of 30 reshuffles.
Counts every 2 s showed one receiver that took five records a second to its end. That is its gentle pace for the deflated bytes, and ten times the pace that the story guards against. Whether it ends in time depends on how many records fall to that node.
The story keeps its 30 s, and now holds the share of seeds that miss it: 25 of 100 were measured. It no longer demands that the first seed is among those that don't. After a second reading, every seed must also end within 60 s.
