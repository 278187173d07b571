# One disk's word is not enough

## The problem

Digests and reports covered a record's ID and name, and not its bytes. An independent test stopped one member, changed its values and made the rows' checksums fit.
Every node ran the stock program. Then 1 to 15% of the gets of its keys were forged, under true ETags, and `check` passed. After 16 replacements, 8 of 11 honest disks had
the forgeries, which outlived the member's revocation. Where it ordered the range, a failed condition wrote its bytes over all six honest copies of 616 records.

## The options

| option | what it covers | why not, or what was kept |
| --- | --- | --- |
| Hash the bytes in digests, and nothing else | Detection | Worse than nothing: a sweep makes members match the orderer. |
| A version that commits to its bytes | Any reader could check any record alone, with no vote. | Two billion stored records have versions that are their ETags, and their writes' IDs. They would need a second mechanism for good, and that one covers new records too. It says nothing of a trail, or of a version that was itself changed. |
| A hash in each report, and two that match | Gets from members. A trial of 35 lines took forged gets from 12% to 0 of 800. | Kept, for gets. It does nothing for what an owner reads from its own copy: batches, listings, the feed, conditions and edits. |
| Two witnesses on every path | All | An edit or a condition would wait a round trip, about 130 ms, before it is applied, since an owner never takes a write back. On one network each batched get would be looked up twice, which undoes the batches. |
| A run counts for nothing until its fellows confirm it, and then guards what it has | All, with no wait on any request | Chosen. The protocol had most of it: a restarted member is not fresh, counts for less, and is seated again only after a sweep by digest. |
| The same, hashing everything before it serves | The same | Each restart would take minutes, and cost a copy. So the index keeps the sums, fellows compare those at once, and a bucket is read against its sum at its first use. |
| A hash in the row as the guard | Memory, and careless edits | An edit under a running node can make it fit, and old rows have none. It is kept, as it guards the record between nodes and tells salvage which row is bad. Prints in memory are the guard. |

That leaves two rules. A run uses a record only as it first found it, and as its index said. And bytes need a fresh member or two others, by a vote among the holders of one version.

The hash is SHA-256, from the crate that already hashes keys, cut to 128 bits. BLAKE3 would be faster on long values, and on boards with no SHA instructions. It was not measured.

## The record's form

The sum is one more field of the record, over its fields and not its encoding. So a record can be encoded once and passed on undecoded, or packed in a bundle, and whoever decodes it checks it.
A reader's view, with no trail, has the same sum. A read from one copy can rest on that copy's guard, and need not trust a stored digest.
No row is rewritten. Release 0.4.1 skips the field. The index's sums are written before the switch too, as that release drops them from any row that it writes, and otherwise every start would have to read everything.

## What it costs

`ringkeep-sim scale --nodes 1000 --records 20000 --warm-up 5 --seconds 20`, on `wan.json`, seeds 1 to 3:

| | 0.4.1 | with sums |
| --- | --- | --- |
| Gets' p99, ms | 244.1, 244.7, 245.2 | 244.0, 245.1, 245.5 |
| Writes' p99, ms | 318.2, 318.4, 317.5 | 318.4, 317.7, 316.7 |
| KB that a node sends a second | 10.1, 10.1, 10.2 | 10.5, 10.5, 10.6 |

The same runs at e1be4823, with the rules against liars too, gave 244.0, 245.2 and 245.5 ms for gets, and 317.8, 318.0 and 317.2 for writes.

Prints take about 22 bytes of memory a record, by calculation: 15 MB for 700,000. Under a hash of the ID they could be packed into 12, but a listing could then not tell that a row had gone. Processor time was not measured.

## What went wrong on the way

- The first rule left a lone state out only if it would have won. The model showed that an altered salt looks like a fork, and held up a fresh quorum while another member was down. Now such replies are left out first.
- I took it that a lone state can always be passed over if the sound members are a quorum. The model found four seats with two lone states, one true and one made up. Either can be left out, but not both, and nothing tells them apart.
- Leaving out both sides of a tie could lose the quorum for a newer state that nobody disputed. They now count as votes unless they would win.
- A long value travels apart from its record, which then no longer matched its sum, so no member could have decoded it. Only seeds that run the codec on long values showed that.
- A record with no trail, or none at all, has no history to compare. After a power cut of three members, its altered version or its removal could win by seat order. Equal stamps now decide there.
- An altered key among the ring's own left a node's count of bytes wrong after the record was replaced.
- An independent test raised the stamps of altered rows. The owner's own disk then kept them over the true tip, and the key was marked known all the same, so every honest copy was overwritten. A stamp above its promise is now damage, and a key is known only once its tip is stored.
- The same test made rows up as later writes. They looked like a fork, so each honest owner began a new run, and with no fresh quorum left they won. Such a report from a restarted member now brings only a new bid. That is as safe as a lost report: a forgotten write is then dropped only if the members that lack it are a quorum, which the limits already say.

## What is left

[The internals](../../docs/internals/altered-records.md#what-is-left) list it. The first three items can't be mended: rule 1 must believe one restarted member that has a write which an old disk has forgotten,
and its disk then looks exactly like one with a made-up write. The last two can. A digest that no edit can fit would take a multiset hash of about 2 KB a bucket, or a salted reading of every copy at each restart.
Against a changed program, a report's sum already outvotes one forger of a value. A seat can still speak twice, and a reporter still sets the quorum's size.
