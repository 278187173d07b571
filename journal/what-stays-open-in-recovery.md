# What stays open in recovery

Time ran out before these were tried. The ideas come from reading.

| bug | idea | test |
| --- | --- | --- |
| After two damages, only the last damaged store is read. | Salvage the earlier ones too, and name their keys as in doubt. | `known_issue_a_second_salvage_reads_only_the_last_damaged_store` |
| A listed member that returns on an older disk, or was hollow when listed, passes for the same copy. | Put each member's `Progress` in the plan. | None |
| In 2 of 22 runs with a lone survivor and two nearly full newcomers, nothing was recovered. | Seat a full node that lacks nothing. | None |
| Damage to the head of a table can still [revive a key unnamed](a-deletion-was-lost-with-its-digest.md). | Not traced | None |
| A lost batch can take a deletion and its digest, and the key comes back unnamed. | Name every key of such a disk. | None |

`members_of_any_kind_return_at_any_step_of_a_recovery` varies who must be asked: open, full, closed and older members, at eight moments. Hidden members are not among them, and the random seeds vary none of this.
The model's agent still hears no member that returns, which is the worst case for its safety rules, and shows nothing of the roll call.
