# CI upgrades from two releases

**Problem.** 0.5.1 promises to mix with 0.5.0 and with 0.4.1, and CI built only 0.4.1.

| scenario | from 0.4.1 | from 0.5.0 |
| --- | --- | --- |
| `upgrade`, `upgrade-three-copies` | Two nodes go by way of 0.5.0, so three releases mix before any switch. | The two mix past 0.5.0's switch. |
| `upgrade-switch` | Straight to 0.5.1's switch | 0.5.1's switch |
| `upgrade-old-quorum` | 0.5.0's switch | 0.5.1's switch |
| `upgrade-no-trails`, `upgrade-revocations` | As before | Left out: a ring that 0.5.0 founds has trails, and stores its revocations. |

That adds five runs of one core each, of about one to two and a half minutes, to a step that has 16 cores. Both releases are built in one target folder, so the second compiles only what differs.
A ring that begins on 0.4.1, makes its switch under 0.5.0 and only then goes to 0.5.1 would take twice as long. It was [run once](../bugs/shut-out-nodes-served-old-records.md) instead.

A [second reading](../figures/second-readings-of-changed-tests.md#the-upgrade-scenarios) found that this had weakened four scenarios. The two nodes are now added to the twelve, and `upgrade-switch-unforced` makes two more runs.

The suite asks each program for its version, so the order of the flags does not matter.
