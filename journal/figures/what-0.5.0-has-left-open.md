# What 0.5.0 has left open

[The known issues](../../docs/known-issues.md) list the open bugs. This is the work that is left besides.

## Losses and wrong answers, which come before any speed work

- A made-up roster of one can [grow onto strangers](../decisions/a-roster-needs-a-second-word.md) behind a cut. The branch `strangers` mends that.
- Members' programs are still trusted not to lie. The guard is on the branch `edits-liars`.
- A wiped member vouches for the time again once it is seated again, so [a break must come first](../bugs/five-tests-that-failed-by-chance.md). No late write has been shown, and the rule has no model. A member that was blank should prove its clock anew.
- An older node could be seated briefly after the switch, if it and an orderer that has not heard return at once. The barrier has no model.
- Removed rows and made-up tombstones give no wrong answer, and name nobody.

## Limits that a second reader refuted

Each is in [the promises](../../docs/promises.md#limits) as if it had no fix.

| limit | the fix |
| --- | --- |
| A state that one restarted disk alone has, and a made-up later write | Each run signs its writes and sweeps with a key that never reaches its disk. That is about 100 bytes a write, unmeasured. |
| A tie of two restarted members stops its range's listing and mending | Copy both variants as disputed, and fail only that key. |
| Damaged stores that stay | Only a recovery after the damage matters. Copy set-aside records to the live store. |
| An unstored retirement | A retirement that is only heard suspends the key, until the log decides. |
| Offline nodes of a revoked invitation | Store each admission, and sign the roll from that list. |
| Two equal freezes, one after the other | Ask the time before dating a write after a quiet spell. The Redis port's 4 s make this one matter most. |

## Built, and not in main

None of these has passed CI, and only the first two were compiled after their last rebase. The features have their docs and journal entries. Land them one at a time, in this order.

| branch | what | figures | to do first |
| --- | --- | --- | --- |
| `strangers` | A ring that never was a lone node refuses a roster of one or two | | Clippy, the 300 seeds and 640 other tests pass. Run the long runs and the fault suite. |
| `heirs` | A blank member takes no turn ahead of an orderer's heir | | Seed 84 fails, as it did on `lean`: a founder on its first day's disk sends postmarks 1 s ahead, and a sound node restarts. Mend that first. |
| `edits-liars` | A proof by two holders, and a lying member in the model, the simulator and real processes | p99 within 0.4 ms, simulated | Most of its tests have never run. `twists::a_member_that_lies` needs its measurement. |
| `crowd` | Hidden nodes go round a busy relay | 2 of 230 crushes fail, against 7 of 118 | No test punches through a real or emulated NAT. |
| `late` | A failed condition beside a dead orderer gets 412. How a write ends is a modelled table. Merges keep their dates. | Failed writes 89 of 2,400 to 0, simulated | Run the long runs, and `orderers-replaced`, whose judge is stricter. |
| `near` | Gets that allow an age, through every interface | 36 / 184 ms on 5,000 simulated nodes; 44 / 188 on 60 real ones; cities 59 / 250 | A real gateway failed 56% of requests at 68,000 a second, untraced. Nobody else has tested the promise. |
| `lean` | A socket for each lane, plans for ranges, a slab of requests | One gateway serves 100,000 a second at 64 µs, where 0.4.1 served 38,400. Get p99 is 304 to 419 ms there, against a target of 220. | Six tests failed, and their mends were not run. `website-torn-pages` failed once. |
| `steady` | Dead seats go at once and together. A trial weighs the uplink. | A cut beside a slow line, failed or over 1 s: 3.6% to 3.9%, and 15.5% to 4.1%, one run each | Three tests fail, one probably by a bug in the prompt replacement. |

Not begun: a get that finishes a write, serving through a change of members, encoding a record once, a volunteer's wake-ups and disk writes, and the modules `clock`, `pressure` and `fellows`.

## Promises that were narrowed

- A write is refused if its entry node did not know most of its members.
- A freeze of half a second restarts a node, where it took two. A sound node may also restart when its neighbours start on a later time.
- After the switch, revoking an invitation refuses its nodes that were off until the operator keeps them.
- A laggard that hears of a roster from one restarted node waits for a second word.

## Tests

- A change to the protocol can still fail one of the 300 seeds by chance: by [a crush](../bugs/a-crush-behind-relays.md), or by a sound node that restarts for lost time.
- **Fault scenarios [may fail CI by chance](scenarios-that-fail-ci-by-chance.md),** most likely `internet-disk-altered`, in about one run of eight, and then `internet-ages` and `internet-orderers-replaced`. Most of those outside the short suite have not run on the last builds.
- A recorded load with only joins and leaves had 7 refusals, against promise 9. They are not traced.
- About a sixth of the seeds are a real ring, and about ten of CI's scenarios cross an internet. Half of each is the aim.
- Expected failures still search for their seeds. `RINGKEEP_RECORD=1 cargo nextest run -p ringkeep-sim known_issue` records them.
- These have no test that fails without them: a blank member's wait before a break, the wait for a poll that could clear a doubt, the ports' early mark, readiness after lost time, and the route that a lane's undated write is sent.
- A cut-off node's refusal of a recovered range no longer shows in its story, and was not mended.
- The test command has not been run on two cores since it became `cargo nextest`. The Grafana dashboard has not been opened in Grafana.

## Costs that were not measured

Sums, prints, the hash after each restart or copy, and the questions about rosters cost processor time and traffic. Only the simulator's waits were compared, and only for the sums.

## Code that should go

The core has 50,718 lines, where 0.4.1 had 48,935. ring/bridges.rs and election/reunion.rs serve only rings before the switch, and go when 0.4.1 no longer mixes.
