# One record format for resends, the feed and sets

A write that is in flight when its owner dies can end "unknown", because only that run knows whether it applied it. A change feed needs to
know when a key changed, and that it was deleted. Counters and sets need writes that take effect once. All three need facts in the record,
so the format changes once. It was built switched off, and [turned on later](turning-trails-on.md).

The fields, the five rules and the sizes are in [the manual](../../docs/internals/trails.md).

## Designs that fail

These were refuted beforehand, by a prototype, 0.3.0's decoder, and a model with atomic seals and no old disks or hollow members.

| design | why not |
| --- | --- |
| Deletes drop the trail | A prototype applied a put twice. Tombstones won't do, as seals sweep them. |
| Digests of versions alone | A failed condition's answer becomes untrue. |
| Notes that expire with no floor | Ticks leap and clocks run at any rate, so a write applies twice. |
| A recovery only raises the horizon | A follower's copy stays wrong. |
| One version for each operation | A resent increment gives one version two values. |
| A grave as an empty value | 0.3.0 reads it as live. |

These were in the proposal, and were changed here:

| proposal | what was wrong | instead |
| --- | --- | --- |
| The purge carries the horizon | A new owner fetches keys after its promises, perhaps from other members. It could take the absence without the horizon, and apply a write twice (reasoned; the model fails if a purge doesn't wait). | A sweep syncs the horizon first. |
| Notes go only at the next write | A key that was busy keeps 496 bytes for good. Having the owner rewrite it would send each value twice. | Each member drops the notes of a trail over 50 bytes, 5 to 10 minutes after its last tick. The name stays, so nothing is sent. |
| A flag in the roster | Nodes of 0.3.0 stay in the ring after `require-version`, and pass rosters on without fields that they don't know. Making such rosters ill-formed to them would stop their clients. | A bit of the nonce shows the loss, and such a roster is not adopted. Votes say that they know of the flag, so a member that went back has no say. |
| A five-byte writer | A hash can't be shown by a node that lacks the token file. | The name itself |
| The ceiling is ten minutes above the ticks | Each change of owner added ten minutes. Graves then stayed twice as long on a full disk, as ticks that are ahead run at half speed. | It is ten minutes above the members' median clock, and at least 30 s above the ticks. Seals cause no leap. |
| Ticks follow the ring clock | That is one run's monotonic clock, with no date. | Members add their wall clocks to promises and to answers to sweeps. |

Graves and long trails are counted in each digest bucket, so there is no new table. A table of graves would take about 28 MB of memory after a mass delete (calculated).

## How it was checked

- **The model** runs the real `apply`, `may_purge` and `Ticks` in 15 scenarios, of up to 14 million states, with rival owners, seals, withdrawals, hollow
  newcomers, and blank, old and reverted disks. No write takes effect twice, every answer is true, and no write lands under a closed tick. It fails without each of 14 clauses.
- **The simulator** keeps trails in two thirds of its seeds, half of them from mid-run. About two in five purge graves. Of seeds 0 to 4,899, one failed. In 4217 a recovery from
  salvaged copies began its ticks below those of its graves, which outstayed their life. Ticks now rise to any that the purge meets.
- **Real processes**, once, in a build that set `begins_trails` at start. Four nodes of 0.3.0 were upgraded, and one went back. After the switch, 0.3.0 refused a folder.
  Run as a newcomer, and on a disk from before the switch, it read every deletion as absent. The short `kill-all`, `clocks`, `deletes-moved-back` and both `disks-filled` scenarios passed.
  The switch by `require-version` itself, and the cost in throughput, were not tried.

My wrong guess was that the half speed of ticks could be ignored in a grave's life. The test of full disks showed otherwise. The core gained about 1,800 lines with their tests, and lost 470,
most of them moved. Void proofs and read-backs can go only once writes are resent.

## For those who build on it

**Resends**

- `owner/writes.rs` passes `Origin::sent_once`. Give every attempt, the first too, one ID and one birth. `Declined` says nothing of other attempts, and now becomes `Lost`.
- Sixteen notes last 34 ms at 470 writes a second, which is less than a trip. The orderer must remember dropped notes in memory before first attempts carry births.
  So must its heirs, while the salts show no gap. `combined_writes_max` is 32, and should be no more than `notes_max`.
- A repeated swap is declined, since its old value is gone.
- A recovery may lose notes without raising a floor. A resend must name the `recovered_at` that it was born under.
- Tags and writers are stored, but nothing sets, matches or limits them. Date a tag by a tick that `Ticks::closed` gave 30 s before, never by its age in ticks.

**The feed** has [since been built](change-feed.md).

- Close a page at `Ticks::closed`, after `Ticker::wind`. Nothing in a node calls it yet. Buckets don't yet keep their newest tick.
- `Trail::tick` moves only on a change. On an absent key, a delete or a failed condition leaves a grave with tick 0.
- Ticks are up to ten minutes ahead for twenty minutes after a change of owner, so they are a poor `time`. A handover could avoid that leap.
  A majority of wrong clocks puts them ahead for good, and trails are then not trimmed.
- While a disk is full, that leap also lifts the horizon over every grave.

**Sets.** `RecordKind::Set` survives the disk, copies and reads. `apply` makes only plain records. An operation's version must hash in the old one, and its numbers go in `Note::result`.
