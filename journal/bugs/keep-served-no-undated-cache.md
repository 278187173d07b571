# `--doubtful keep` did not serve the keys that it had named

> Superseded in part by [A stale cache beat a newer member](a-stale-cache-beat-a-newer-member.md).

**Found by** an independent test of [recoveries that read caches](../decisions/a-recovery-reads-caches.md), in a ring that was upgraded from 0.5.0.

**How it showed.** Beside a member that had been off for long, `recover --doubtful keep` exited 0. All 56 new keys that it had named gave 404, and all 62 replaced ones their old values. If that member still ran 0.5.0, plain `recover` listed the caches, read none, and exited 0.

**Cause.** A row that 0.5.0 cached has no date, and no such row could replace a dated state, even an absence. And a member is always the agent, whatever its release.

**Fix.** An undated value replaces an absence that is not known to be later, and a value from before its node's fence. The key is in doubt, and the replaced value is set aside. An altered disk's rows replace nothing dated.
A walk names an agent that can't read the listed caches, and `recover` leaves that range alone.

**Tests.** The exhaustive test in `rules/recovery/caches.rs` now asks that `keep` serves every named key, and the latest value wherever the caches have fences. It has to allow one thing more: a named key of a cache with no fence may come back over a later delete.
Also `a_value_that_an_undated_row_replaces_is_set_aside_and_an_altered_disk_replaces_none`, and `a_walk_names_an_agent_that_is_too_old_for_the_listed_caches`.

**Cost.** Such a range stays down until one node is upgraded.

**Left open.** A `--node` of 0.5.0 lists no caches. Refusing it would stop every recovery in a ring that has yet to be upgraded, so it became a known issue. [It is refused now](a-cut-off-third-could-recover.md).
