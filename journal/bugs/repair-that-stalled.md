# A repair that stalled

**Problem.** After an import, the members of a range of 670,000 keys lacked up to 1% of it. In six minutes the owner sent 374 MB of sweeps, and mended 173 of
19,910 missing copies. A dead member kept its seat. In a second run, eight real nodes with 400,000 keys were each cut off for 4 s in turn, under 800 inserts a
second. Between 26 and 34% of the writes failed, and the members were out of step a minute later.

## What the traces showed

Bytes by kind of message and each node's believed rate were printed as the second run went on. `crates/sim/tests/reconciling.rs` then staged both.

- **Names cost as much as the range.** With 1% missing, two buckets in three differ, and each was named whole, twice. A new owner had every member do the same.
- **They went as the most urgent datagrams, a second's worth at once.** They timed out in that queue, and a late reply was ignored. In the minute after the last cut,
  130 MB mended about 2,200 copies. Simulated, with 100,000 keys, 128 MB went in 120 s and the repair had not ended.
- **A key that any member lacked was fetched** from all of them, though a quorum agreed with the owner.

**Wrong guess:** that repair traffic was what failed the writes. With it mended, 23 and 39% still failed. A node that was cut off halved its rate for each 32 lost pings,
and came back at 45 KB/s. It refused writes, found itself choked, and gave its range up for five minutes. Seven of eight did so in turn. A node now pings only
while it hears something. A cut of only what it sends still looks like a line that drops everything.

## Ways to find the differences

Calculated for one member, 100,000 records of 520 bytes, and 10 or 1,000 differences. The records themselves add 5 or 520 KB.

| way | bytes for 10; 1,000 | round trips | share of the range read | memory | why not |
| --- | --- | --- | --- | --- | --- |
| The floor: saying which keys | 18 B; 1 KB | 2 | | | |
| Names by bucket, as before | 130 KB; 4.4 MB | 5 | 1%; 63%, twice | none | |
| A tree of 16 short digests a node, down to single records | 4 KB; 230 KB | 7 | 1%; 63%, at three levels | none | New messages, and the old way kept beside them for 0.3.0 |
| A rateless invertible sketch of the range, at 1.35 to 1.7 symbols of 41 bytes a difference | 0.7 KB; 55 KB | 3 or more | all, for one difference too | 3 MB of names, as a still picture under writes | Nothing is mended until all is decoded, so a new owner starts again. |
| The same, kept up with each write | the same | 3 or more | none | 0.4 MB a range, for 7,000 differences | Each split and restart reads the range, and each write touches about 18 symbols. |
| A log of the writes that each member missed | 0 | 1 | none | 16 bytes a miss | It dies with its owner, so another way is needed too. |
| **Digests to 1,024 records, then a sketch of cells** | 22 KB; 320 KB | 5 | 8%; all | 32 KB a survey | Chosen. It adds one optional field each way, and each part is mended by itself. |

On a 10 Mbit/s line, the invertible sketch would save a fifth of a second.

## Ways to mend them

| way | why not |
| --- | --- |
| A sweep that carries the changes and a digest | A write that overtakes it spoils the digest, and the records were sent for nothing. |
| A sweep of each single key | Each cuts the member's slots in three, and a slot's row holds a whole roster. |
| The member pulls from all the others | Only a hollow member may store loose records, and a full one can't become hollow without losing its floor. |
| A new message with many writes | It saves 95 bytes a record, and 0.3.0 would need another way. |
| **The owner's ordinary write, again** | Chosen. Members need no new code. Rules 6, 10 and 15 stand as they were. |

Writing a state again under one's own seal is new, so the model has it: five scenarios, 7.9 million states, all safe. That check came after the code, and should have come first.
To settle a key by the replies that agree is what the owner would do if the others were lost.

## What each part gains

Simulated. The cuts are those of the real run, with 100,000 keys, on six seeds.

| | 100,000 keys: in step; dead member, dead owner replaced | 670,000 keys: dead member, dead owner | failed of 32,000 writes, under cuts |
| --- | --- | --- | --- |
| Before | none within 120 s | | |
| Sketches, writes and lanes | 8 s; 9 s, 15 s | about 50 s; over 70 s | |
| A timer between bursts, and 64 requests under way | | 27 s; 33 s | 3,019 to 11,775 |
| No pings while cut off | | | 267 to 1,906 |
| Three long repairs of a range at a time (`e90306d`; taken out again) | | 31 s; 34 s, against 28 and 32 | |
| One more digest before a part is divided, as writes wait for cold records and the digest doesn't | 7 s; 8 s, 9 s | 20 s; 30 s | |

On the eight real nodes, 0.3 and 1.0% of the writes now fail, and the members are in step after 6 and 3 s. With half of them on 0.3.0, 60,000 keys and 150 inserts a second,
that took 2 s, and the history was linearizable. A handoff of 100,000 keys on real links took 12.3 s with a longest wait of 0.63 s, against 13.0 and 0.99 for 0.3.0, in one run each.

**Wrong guess:** that replies would clock a repair well enough. They come in bursts, and each allowed one burst of 16 KB, so a repair ran at 150 KB/s.

## What was not done

The core gained about 550 lines and lost 150. Sweeps and catch-ups now share one comparison, and a repair is a write. But pulls, fetches, strays and refreshes all stay. Strays and refreshes answer a waiting get
within a round trip, where the owner's line is bad or a copy has minutes to go, and no repair does that. Pulls already send 4 bytes a record, under 1% of a range, and only for chunks that differ.
That is how a day-old copy should be brought up to date, since it is loose and can come from every member at once.

A replacement still waits for a majority to be mended, from the owner's uplink alone. Without that, the loss of a minority could leave no full copy.
