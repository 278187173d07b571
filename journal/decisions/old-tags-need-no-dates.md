# Old tags need no dates

A sound ring refused fresh [idempotency keys](idempotency-keys.md) with `cannot_tell` for 40 s, in three ways. Each now has a story in `long_shots/idempotency.rs`, which fails with its mend turned off.

## After a merge

Spans that merge take the lower dates. The keys of one whose ticks had leapt then have floors above every date. Earlier simulations missed this, as it takes an owner's restart some minutes before the leave.

| option | verdict |
| --- | --- |
| Level the ticks, and merge 50 s later | On one network a range must be whole again within 30 s. |
| Keep dates for each part | The next owner needs them too, so sweeps, promises and rosters would carry a list. |
| **Let the key show that what it dropped was old** | Chosen. That stays true in any span, and needs no new field in a record. |

A note goes either because the trail is full, or under the stored past. So a trail with room to spare has dropped nothing that is under 40 s old, and a full one now drops one more note if that is old.
For a full trail, a member knows by its own clock when it saw the last tag that it has forgotten.

The horizon is the exception. A merge takes the higher one, which may lie above the other span's young graves, so it must still be below the dates. A try that looks back over 40 s uses only the dates, as before.
The model's `tags` scenarios run the rule for a trail's room. They have no members' memory.

## In a young ring

A recorded run of six real nodes had keys that refused every keyed write for 95 s. A second run got `cannot_tell` 15,088 times, and 195 of its 6,657 keyed writes had no answer in 28 s.
A span with a grave raised its horizon as soon as it had a date, to three days ago. It then merged with a span whose owners had never lasted 47 s, and so took that one's past of zero.
Every absent key was then above the dates, and again after each change of owner, as nothing stored a later past. The simulator's clocks begin in 1970, where three days ago is zero too.

| option | verdict |
| --- | --- |
| Take a span's first closed tick as its past | It is a new rule of safety, for an owner that only believes itself the first. |
| Store a past that has fallen under the horizon | Done. It ends the repeats, but not the first 47 s. |
| **Raise no horizon until the dates reach back 330 s** | Done. No grave is due by then unless a disk is full, which shortens the wait as before. |

A neighbour that has had no owner for 47 s in all that time would still cause one such spell. The first guess at a script saw nothing, as it stopped 6 s after the death, before the spans had merged.

## After all members restart

Dropped notes were only in memory. Keeping 45 s of them in the record would add 400 KB to each write at 200 a second. Each member now saves a busy key's notes in a row of their own, once in 16 writes, and removes it a minute later.
A key with no fresh tags keeps one row, until the stored past covers it. At first that went after two minutes, and a recorded run with short-lived owners then had 12 quiet keys refuse tags for 47 s after a power cut.
A node that is short of room saves none. The cost in throughput has not been measured.

## After a burst that every member missed

The vote for a late state counts for those before it, and so does a seal. So an accept that was lost, or still held back, may never reach anyone, and only the owner has its notes.
A member whose tags have a gap now asks the owner for them, every 2 s while the key is written. The owner answers when its line has room.

A newcomer asks at the first write that it sees. Waiting 2 s failed seed 48: the key then rested, and all the older members left.
If a newcomer sees no write before they leave, the notes are still lost. A copy would have to carry them, which is not built.

## Swaps

An owner's disk may have a swap that no member was sent. After a restart it had the note and not the old value, so the write ended unknown. Across an internet it now saves those too.
`no_write_to_a_busy_key_fails` then failed in 1 of 24 reshuffles, where it had in about 1 of 12. The trace shows another cause: a repair's sweep took the owner's newest state to one member ahead of the paced accept, and the owner was destroyed 3 ms later.
Sending held accepts before any repair should mend that. It is not built.

## A trail at rest

A trimmed trail whose last write was a failed condition has a floor above its tick. With the longest writer's name that came to 58 bytes. Rounding the floor would blur rule 22, so such a trail is packed into fixed fields, and takes 50.

All this adds about 380 lines to the core.
