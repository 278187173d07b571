# What stays open in recovery

Time ran out before these were mended. The ideas come from reading, and are untested.

| bug | idea |
| --- | --- |
| A listed member that returns on an older disk, or was hollow when listed, passes for the same copy. | Put each member's `Progress` in the plan. |
| A recovery from a damaged table revived 218 deleted keys unnamed. | Not traced |

The model and the seeds still don't vary who is asked.
