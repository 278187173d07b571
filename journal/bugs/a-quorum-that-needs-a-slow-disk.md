# A quorum that needs a slow disk refused writes

It is a regression from 0.4.0, with three causes.

**Found by** an independent test of the fixes to the core, on real processes.

**How it showed.** Of three members, one was dead and one took 1 s a sync. At 20 writes a second, up to two thirds got 503 if one ran 0.3.0, and about 7% if none did.

| cause | fix | test |
| --- | --- | --- |
| Under rule 23 each write waits for answers to a heartbeat. A member answered only once every sweep of every range was synced. | In a mixed roster the answer waits only for that span's rosters, promises and seals, as a get's report does. | `a_quorum_that_needs_a_slow_disk_takes_writes_beside_an_old_member` |
| A slow member of 0.3.0 still waits so. | Its audit is its pulse, which waits for no sync. The question now has a nonce, and the seated run's answer counts for the round. The member still checks the ballot with the write. Listings and batches of gets wait for the heartbeat as before. | `a_put_waits_for_the_old_members_pulse_*` |
| [The witness's sync](damage-passed-for-a-torn-write.md) makes each batch take twice as long. | [The two syncs go side by side](#one-wait-for-two-syncs). | `a_commit_waits_for_one_sync_*` (store) |

The same members audit a round as before, and no quorum, seat or seal changes, so the model does not either.

**Result,** of about 500 writes beside a real node of 0.3.0: 6 to 15 fail, where 57 to 174 did on the same day. If that node has the slow disk, none fails in four runs, where 111 and 222 did.

**A failed attempt.** At first every owner got the quick answer. Beside a real node of 0.3.0, 33 to 151 of 500 gets then failed, where 0 to 3 had.
By reading, such an owner took the slow member for ready, and began a seal whose answers it would not wait for. So only owners of this release get it.

## One wait for two syncs

The seal that excuses the dead member takes about five of the slow disk's batches in turn, with the writes before and after it. At 2 s a batch that is a client's whole deadline, so the writes that meet it fail.
In the simulator they are all within two seconds. Release 0.4.0 does the same at twice the sync time:

| release | sync | median write | failed, of about 500 |
| --- | --- | --- | --- |
| 0.4.0 | 1 s | 1.7 s | 0, 0, 3 |
| 0.4.0 | 2 s | 3.8 s | 18 |
| this one | 0.5 s | 1.7 s | 0 |
| this one | 1 s | 3.4 s | 7, 44, and 30 to 41 in the first test |

To do without the second sync brings a loss back. So does merely syncing both at once, as a witness could then name a batch that a power cut tore.

**Fix.** Once both syncs of a commit take 100 ms, the next commit puts a copy of its batch in the witness, names only the batch before, and syncs the two files side by side.
An opening takes the last batch from whichever has it whole. A salvage that finds it only in the witness vouches for no key.
`tests/slow_disks.rs` in the store spoils the journal's last batch, and the test of repeated power cuts also runs this way.

**Result,** on real processes with one member of three dead and 1 s added to another's syncs: none of 558 puts failed, where 38 of 542 had. Each build was run once.

**Cost.** On such a disk each batch is written twice, with a thread for the second sync. `witness` grows by up to 512 KiB until the next opening. Earlier releases read only its first page.

**What is left.** A batch of over 256 KiB still waits twice, as does a device that can't overlap two syncs. At over 2 s a sync, writes that meet a seal fail, as in 0.4.0 (`known_issue_a_seal_that_needs_a_slow_disk_*`).
