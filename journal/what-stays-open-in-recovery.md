# What stays open in recovery

Time ran out before these were mended. The ideas come from reading, and are untested.

| bug | idea |
| --- | --- |
| `recover` can end while its order can act. | `Stock::recovering` lists drafts, not agents in their roll call. List those too, and wait for them. |
| Old members outlive a recovery, and `check` names no split. | `refuse` in `member.rs` should answer `Recovered` under a recovery's fence. |
| A listed member that returns on an older disk, or was hollow when listed, passes for the same copy. | Put each member's `Progress` in the plan. |
| A fast clock lets an earlier recovery win. | Compare it with the nodes' wall clocks. |
| `POST /v1/leave` ignores set-aside records. Only the log's advice to delete the data is gone. | Refuse in `Departure::leave`, minding revoked nodes. |
| A merge spreads `recovered_at`, and `vacate` takes that for a missed recovery. | None yet |
| A recovery from a damaged table revived 218 deleted keys unnamed. | Not traced |

The model and the seeds still don't vary who is asked.
