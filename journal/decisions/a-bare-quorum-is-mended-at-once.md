# A bare quorum is mended at once

## Problem

Where a cut takes three of seven members and a fourth has a slow line, every request of that range waits for the slow one. It stayed so for the 6 s of grace, and then often for two seals, as the
verdicts and the newcomers' answers came one by one. `ringkeep-sim day --faults bare-busy` plays the fault suite's `internet-bare-quorum`.

## Decision

`claim/losses.rs` has it.

- Several deaths that leave no member to spare have no grace, if there are free hosts for all of those seats. One death among three copies keeps its grace, or every restart would cost a copy.
- Once one member's grace is over, the others have half of theirs. A seal that would replace only some of the silent waits up to 0.5 s for the rest.
- A seal with no grace behind it first needs a fresh round of heartbeats. Without that, `a_one_way_cut_straight_after_a_partition` failed: an orderer that had gone deaf took three members for dead and a fourth for
  alive. The others heard its seal and finished it, into a roster whose majority could not hear of that.

## Figures

Simulated: the share of requests that failed or took over 1 s, from the cut until 15 s after it, in 32 seeds. Runs differ by about 0.2 points by chance.
Each row takes one change out of a build that had all, those of [the gauge](a-flood-is-no-slow-line.md) too, but not yet the round of heartbeats.

| build | missed | roster changes a run |
| --- | --- | --- |
| None of the changes | 4.43% | 51 |
| All | 3.89% | 43 |
| With the grace kept | 3.94% | 42 |
| With no gathering | 3.80% | 53 |
| Without the late bid, below | 4.06% | 43 |
| The gauge cuts again at any loss | 4.40% | 43 |
| With the old choice of neighbours and bases | 3.85% | 43 |
| A foreign queue stays a queue | 4.00% | 44 |
| Without timeouts by the living, below | 3.76% | 42 |
| Without the shared doubt, below | 3.45% | 42 |

In the first 16 seeds, keeping the grace cost 0.7 points. In all 32, one seed's collapse under the shared doubt hides that.

## Not kept

| idea | result |
| --- | --- |
| A member that finds an orderer silent doubts it for all of its ranges. | Worse. All those elections then meet on the slow line at once, and one seed missed 17%. |
| A node whose trial has failed bids last. | A gain within chance. And behind a cut every survivor's trial fails, so all waited 3 s. |
| An orderer's timeouts go by the members that are alive. | No gain. Short timeouts only repeat small messages. |
| A slow orderer offers its range with no wait for its writes. | No gain, here or under `upload`. |
| Trials leave out fellows that are dead or slow. A slow orderer passes over silent heirs. No relay goes to a far node that has just been heard. | No gain. |
