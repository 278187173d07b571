# Backups of changes

A whole export of Tidewell is a terabyte, drawn through volunteers' uplinks. A nightly one must move only what changed, and the ring
must keep no history, or deleted records would go on taking space.

## Finding the difference

Costs are calculated, for records of 500 bytes of which 1% have changed, as a share of a whole export. Only the last was built.

| option | cost | verdict |
| --- | --- | --- |
| List keys and versions, then get what differs | 13% for the listing. Each get is also answered by several replicas. | Too much. |
| Compare the replicas' bucket digests | A bucket of 128 records differs 72% of the time. | Saves little without a second level. |
| Digests of 16 records, then of each in the groups that differ | 1.5% | Two kinds of request and two round trips, for a small gain. |
| **Send a 3-byte fingerprint of each record; the owner returns what matches none** | 1.8% | Chosen. |

Fingerprints that short collide: a changed record matches one of a slice's 2,000 about once in 8,000 times. So the owner also returns a
128-bit checksum of all that it left out, and the client checks it against its own copies. On a mismatch it fetches that page whole.
A test finds a colliding pair of values and makes that happen.

Measured with `bench/archivist.py`, counting every byte on loopback, peers' included: 2.0% at 500 bytes, 1.1% at 1 MB, and 7.0% at
10 bytes, where a fingerprint is no longer small beside its record.

## Contents, not versions

Versions were the obvious thing to compare, and the owner has them. But an export holds none, so they would need a second file of
about 6% of the backup, every night. They also change when a dump is imported again, or a ring restored, though no value has. A checksum
of the contents needs only the export itself, and works on those of release 0.1.0. The price is that owners hash each record, and
the client reads the whole earlier backup. It is SHA-256 because a vandal chooses values, and could hide a change from a fast hash.

Having the old values at hand gave `--reuse` and `diff --undo` for a few lines each.

## Manifests

A trailer inside the file would survive any copy, but released programs count an export's lines and compare exports byte for byte.
So the manifest is a file beside it. It can be lost, so each line of a file of changes says what it is: such a file can never be taken
for a whole export, and release 0.1.0 refuses its lines rather than ignore deletions.

## Exports under the upload cap

An owner ignored its cap for pages. Three ways to hold them back:

- Put pages in the transport's bulk queue. They would arrive after their deadlines, and be sent again.
- Drop requests while over the cap. The entry node takes silence for a dead owner, and canvasses the members each time.
- **Refuse with a time to come back,** and cut pages to a quarter of a second's worth. Chosen.

That made a second fault plain. An export in ID order reads one range at a time, so it ran at one node's cap however large the ring.
Sixteen lanes now read far apart into temporary files, and the output stays in order. With 8 nodes at 8 Mbit/s on loopback, 40 MB took
19.6 s rather than 47.9 (one run each, development build). So small a ring has few owners, and the largest range sets the time.

A restore has the same fault in reverse: an export read from the top sends every write to one owner. An export is a row of whole
compressed streams, so its manifest names 31 seams, and `import` reads all the stretches in turn, with no temporary file. On 12 nodes with
emulated `wan.json` and R = 7, 40,000 records went in at 536 a second, against 207 from the top (one run each, development build, busy machine).

An import's writes are not held to the cap. An owner can't tell them from a website's, and at 8 Mbit/s and seven copies a node would
take about 330 records a second.

## A month's traffic

A node can't refuse requests to save bytes, so `--max-traffic` works through the ranges that it holds, as the disk cap does. Two costs
remain after it gives them up: handing them over, and about 1 KB/s of upkeep. Both are set aside in advance, or a node that closed at 90%
would still pass the cap within the month. The policy is tested on a simulated year, and the handover on a real ring with a cap of 4 MB.
Nothing has run for a real month.

## Read-only invitations

A new field in the credential would have changed its fixed length, which release 0.1.0 parses, and a new kind of notice is one that it
can't pass on. The mark is therefore the top byte of the signed expiry. The cost is that old seeds see no expiry in such an invitation.

## A frozen node

The kernel accepts connections for a stopped process, so the client waited out its 30 s, and a write then had an unknown outcome.
Sending the write to two nodes would apply it twice. The client now races probes, and sends only to a node that has just answered.
The first version hung: after a 503 from the live node it waited the full timeout for the frozen one. A second choice now has a short limit.

## Restoring rightly, or refusing

Release 0.2.0 checked each file against its manifest, and nothing against the ring. Running the guide's first backup command again
replaced the base of a chain, and the orphaned changes then restored a state that had never existed, with exit 0.

| option for the check at `import` | verdict |
| --- | --- |
| A checksum of the old value on each line of changes | Works through a pipe. But it sees only the keys that changed, it fails half way through, and old files have none. |
| One digest of the whole base in the manifest | Needs no earlier file. But one unrelated key in the ring spoils it, and computing it costs a whole export. |
| Remember on this machine what was last imported | Wrong as soon as anybody else writes, or a second machine takes part. |
| Import the whole chain when the base is missing | Overwrites records that the user did not ask to touch. |
| **`diff` the ring against the base, before storing anything** | Chosen. It moves 2% of an export's bytes, and works on every file that 0.2.0 wrote. It needs the earlier files at hand. |

The first rule drafted compared the ring with the state *after* the changes, and excused every key that they touch. That lets Monday's
file go onto Tuesday's ring whenever both days touched the same keys. So a touched key must have its old value or its new one.

For a base that is about to be replaced, renaming it aside would keep a nightly job running. But the guide's `catalog*` would then restore
both, and nothing could safely delete the old one. `export` refuses instead.

`verify` only hashed. It called whole an export of keys alone, a night with a missing part beside an older night that had it, a chain
whose middle manifest was lost, and a manifest with a wrong seam. It now reads the chain with the code that `diff` uses, and counts.
An export that resumed hashed its partial file afresh, and so vouched for any damage to it. The saved progress now has the hash.

An undo line carries the version that `diff` saw, not a checksum: the owner can test a version atomically, with no read before it.
A failed condition may mean that the line's own first try landed, so only then does `import` read the record.
