# Set-aside records outlived their deletion

> Superseded by [Orders and graves removed last copies](orders-and-graves-removed-last-copies.md). The fix was undone.

**Found by** a reading of the docs against the promises. Promise 3 gives a deleted value two days, and the guide said "never" of set-aside and altered records.

**Cause.** Such rows are on nodes that may have no seat near their keys, so no delete reaches them.

**Fix.** The node lists those parts of the ring from their orderers every 20 hours, and removes a row whose key has a later grave (`replica/erasures/outdated.rs`). It needs no new message.

| option | why not |
| --- | --- |
| Act when a grave is stored | Only a member sees it. |
| A get of each key | It can't tell a deleted key from one that the recovery lost, whose last copy the row is. |
| Follow the feed from when the row was set aside | It needs no clock. But it misses the usual case, a delete while the node was off. |
| Let a later put remove a set-aside record too | The put may have been built on less: an increment, or an edit of a set. |

"Later" must hold both by ticks, which order one history whatever the clocks do, and by the members' clocks. Those decide only between a put and a delete on two sides of a cut, which nothing else orders.

**What is left.** A node that stays away until the grave has gone, after three days, can't tell a deleted key from a lost one, and keeps the record. `erase` removes it.

**Cost.** The keys of those ranges once in 20 hours, about 40 MB for seven ranges of 100,000 keys (calculated), within their orderers' upload caps.

**Tests.** `test_a_set_aside_record_goes_by_itself_if_the_ring_has_deleted_its_key_and_not_if_it_has_put_it`, and the rule's own test beside it.
The simulator demanded that a passed-over record stay set aside for good. It now lets one go if a client has since deleted its key, as its closing reads and writes do to a third of the keys. Three stories count the rows before those deletes, and no longer after.
