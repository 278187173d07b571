# A recovery started a range empty beside its cached records

**Found by** an independent test of the operator's tools, on real processes, three times of three.

**How it showed.** A range moved wholly to newcomers, which died. 50 s later its former members still ran, with every record in their files.
`recover` said that no node had a copy, and exited 0. Every key then gave 404, and nothing was set aside.

**Cause.** Four gaps, of which the first two made the case.

1. A loose copy went to the cache after 30 s, and the cache after a day or when room was short. Neither asked whether the range was still served.
2. No status listed a cache, and no recovery read one. A former member that the recovery seated then deleted it.
3. Beside any full member, the plan left out every loose copy. A member that had been off since before the range moved was full, so its old records won over newer ones.
4. A former member that was off during the recovery deleted its spare copy when it was back. Only records under a roster were set aside.

The same test had seen `recover --yes` exit 4 after a minute in six of 27 recoveries, and succeed when it was run again. The first gap does that, if the purge comes while the command runs.
Started 19 s after the deaths, 0.5.0 exited 4 after 66 s, and its second run started the range empty. With the fix it exited 0 after 21 s, with every record. Each ran once, on real processes.

**Fix.** [The decision](../decisions/a-recovery-reads-caches.md) has the rules and the options.

1. A node gives up a spare copy only just after a quorum of its range has answered it.
2. A status lists its caches, and the merge reads them. A key that only a cache has is in doubt.
3. The plan lists every spare copy, unless the members have every write.
4. A spare record from before a recovery that never called its node is set aside.

**Tests.** `long_shots/spare_copies.rs` in the simulator. `rules/recovery/caches.rs` tries every way in which a copy and two caches can show three states of a key.

On real processes, a range was cached and then lost: `recover` named its 1,817 keys, and `--doubtful keep` served them all. It did the same with 614 keys where all the newcomers ran 0.5.0.

Two tests had the old behaviour as their aim. `no_recovery_finds_a_cache` now has the operator set doubts aside, and still finds every deleted key absent.
`a_recovery_does_not_go_on_once_the_loose_copies_*` could no longer make a copy expire beside a dead range, so its newcomers are now cut off, back for 40 s, and then destroyed.
`full_newcomers_that_lack_nothing_are_seated` now expects the plan to list their two spare copies.

**Cost.**

- A lookup and a read at each member, for every 4 s in which a node deletes spare records, or would.
- A node that is short of room, or past a cache's day, keeps what it has of a range with no quorum, or of one that it can't reach. `erase` still removes a key from it.
- A recovery that may lose writes now lists the range's keys wherever a former member has a cache, and needs that node to answer.
- On disk, a stamp of about 12 bytes after each cached record, and one row of metadata. Release 0.5.0 skips both.
- On the wire, an optional field in each of a status, a roll call and a listing. None waits for a switch.

**What is left.** A node of 0.5.0 tells nobody of its cache. If every surviving member runs 0.5.0, the agent does too, and reads no cache: their nodes then set them aside.
