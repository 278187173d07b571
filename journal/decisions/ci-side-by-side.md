# CI runs its tests side by side

> Its one earlier release is superseded by [CI upgrades from two releases](ci-upgrades-from-two-releases.md).

**Problem.** CI took 24 to 30 minutes on 32 cores. Test programs ran in turn on 18 of them, the simulator had 34 programs to link, and fault scenarios ran five at once. The aim is 15 minutes.

| change | evidence |
| --- | --- |
| The simulator's stories are one program | Each of 34 was linked again at every change of the core. `no_file_is_left_out` fails if a file lacks its `mod` line. |
| cargo-nextest, with simulations at idle priority on all cores | Scenarios that failed beside simulations had passed at a higher priority. |
| One build with `--all-features` | The model's clauses and the removal of clauses each had a build of their own. |
| One earlier release | Only 0.4.1 may share a ring with 0.5.0. |
| Scenarios are weighed in cores | Measured on 0.4.1: light ones use 0.4 to 0.7, those across an internet 0.8 to 1.4, and `hot-key` 2.3. Two cores for an internet is what had starved them before, so they get three. |
| Four files of Python tests at once | They took 4 minutes on six cores. Each worker has its own ports, as a stopped node's seem free. |
| A recorded seed is tried first | Some open bugs are searched for among 5,000 seeds. Any change of the protocol makes the record stale, so it is worth making only on a release's last core. |

**Idle priority holds only within one session** where Linux groups sessions, as this machine does. The first whole run shared the machine with other sessions' builds, at a load of over 180, and its fault scenarios starved.

**Known issues** excused any number of failed requests. They now excuse 2%.

**Two expected failures needed a race.** The flood across an internet is now a simulated story. It showed nothing in 20 seeds with a deadline of 10 s and rounds of 0.5 ms, and showed in six of eight with the Redis port's 4 s and rounds of 1 to 20 ms.
HTTP past its limit can't be simulated, as the simulator has no ports. A flood three times as large made it no surer. It now counts the ring's own processor time, and the first flood gave 0.54 and 0.61 of the rate at the limit on a crowded machine, where 0.8 passes. Later floods gave up to 1.1, so it is still a measurement.

**`website-stops`** retried a command only if it had printed nothing, and a failed export prints `{`. By reading, its lanes failed to open because six batches begin with 768 gets in hand, where lanes need 1,024. It now sends twelve. That failure was not reproduced.

**More scenarios across an internet** were tried on 0.4.1 or an early 0.5.0, and are not in CI yet, as none was run on the final core.

| `internet-` | runs |
| --- | --- |
| `marathon-gentle`, `marathon-restarts`, `cut-one-node`, `disk-old`, `address-swap`, `feed-rough`, `website-rough` | Passed twice or more |
| `retries`, `upgrade`, `replace-all`, `cut-neighbours`, `address-new` | Passed once |
| `handoff-kill-sender`, `handoff-joiner-dies` | Passed once, and failed 1 and 5 requests once |
| `relays-die` | One write ended unknown, in both runs |
| `handoff-kill-receiver`, `clocks` | 118 and 61 requests failed, in one run each beside a build |
