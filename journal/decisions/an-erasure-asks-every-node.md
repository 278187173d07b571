# An erasure asks every node, and removes only what counts for nothing

> Superseded in part by [`erase` knows who is away](erase-knows-who-is-away.md) and [Missed orders are passed on](missed-orders-are-passed-on.md).

[The default](wiping-in-place.md) takes up to two days, and spares set-aside records and damaged stores. A takedown needs those too, at once, and a report of who has done it.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Who hears | Every node and gateway that a walk finds | A mark on the grave, which members act on | Former members, gateways and nodes with set-aside records never see that grave. Nothing would report back either. |
| A node that is away | It is named, and the command is run again | Orders stored in the ring | Those would be a second replicated log, with a list of what was taken down on every disk. A late order could also destroy a last copy of the key's next life. |
| A record that counts | Wait for its range to replace it | Remove it | That would be a new rule of safety. As it is, no order can change an answer, and the model checker has nothing new to explore. |
| What deletes | The command, by the ordinary route | `POST /v1/erase` itself | Deletes have fences and idempotency keys already. The route is then safe to send again, and leaves a key that has a record alone. |
| The right | A write token with no prefix | Any that may delete the key; the authority key | It destroys last copies and sets every node to work, as befits `leave`. The authority key is meant to stay offline. |
| Caches for gets that allow an age | Drop those keys | Drop each cache whole | That would end the reading through an outage for every other key, and send a gateway's whole load to the ring. |
| A follower's waiting page | Drop the page, and poll again | Drop its record | If the key has been written again, the follower would miss that change. |
| A follower's archive | Replace each file, with its lines padded to their lengths | Write over the line in place; rewrite and index anew | A torn line would stop every reader of that file. With the same offsets, the cursor, the indexes and running readers stay right. |
| A damaged store | Wipe the keys' rows in place | Delete it, or copy it without them | It may have other keys' last copies, and its disk may have no room. |

## What I had missed

- **One round is not enough.** A gateway that has dropped its cache can fetch the value again from a hub, and the hub from a member, before those have heard. So two more rounds follow, of memory alone.
- **A crash between removing a set-aside row and wiping it** left nothing to say which row it had been. So each order wipes all that has been removed from those tables.
- **A file's last page was written in part.** If a power cut had left it unreadable, its copy could not be written back. The test of power cuts in a damaged store found that, and pages are now whole.
- **A reply may be on its way to a follower** as its archive is scrubbed. An independent test paused one, which then appended the erased value. A scrub now lengthens the lock's file by a byte, and a follower that finds it longer drops its reply and asks again. Taking the value out of that reply would need a list of the keys, and could hit a key that was written again.
- **`revert` dates lines by their file's time,** so a scrub keeps it, and the file's owner too.

## Cost

Each node gets four messages or more, of 17 bytes a key. For 100 keys and 20,000 nodes the entry node sends about 140 MB (calculated). A holder flushes its journal, and writes about 9 KB for each old value.
