# What stays open in recovery

The bugs that this page listed are mended:

| bug | journal |
| --- | --- |
| Damage to the head of a table, or a lost batch, revived a key unnamed. | [A deletion was lost with its digest](a-deletion-was-lost-with-its-digest.md) |
| After two damages, only the last damaged store was read. | [A second damage](a-second-damage-deleted-the-first-store.md) |
| A listed member on an older disk passed for the same copy. | [A listed copy came back older](a-listed-copy-came-back-older.md) |
| Beside two nearly full newcomers, nothing was recovered. | [Full nodes that lacked nothing](full-nodes-that-lacked-nothing-were-not-seated.md) |

## Who is asked

`members_of_mixed_kinds_return_at_random_moments_of_a_recovery` draws 200 seeds: the ring's size, its latency, the moment, and whether each member is hidden, older, full, closed or leaving. It found nothing new.
The general random seeds still recover only after their faults have ended. The model's agent hears no member that returns, which is the worst case for its safety rules, so it shows nothing of the roll call.

## What has no fix

**Two recoveries that share no node, under wrong clocks.** An order is [dated by most hosts' clocks](a-fast-clock-let-an-earlier-recovery-win.md). Let the operator's clock and those hosts' all be an hour fast for the first.
Every disk and message is then as if it had been made an hour later with right clocks, when it must win. No message passes between the two, so nothing else orders them.

**Deletes that old members took behind a cut.** With trails they are graves, which `set-aside` names. Without trails a deletion leaves only its key's hash, and after the next sweep nothing, so no disk has a name to print.

**Old disks.** See [four limits, looked at again](../decisions/four-limits-on-old-disks-looked-at-again.md).
