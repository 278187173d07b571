# An import sorts piles of its input

**The problem.** A file's keys are spread over the whole ring, so no two neighbouring lines of a large ring's import share a range. Nothing can then share a message, and each member's index is touched at random.

| question | chosen | not chosen |
| --- | --- | --- |
| Which order? | The ring is cut into arcs of about a range. An arc's records go together and by ID, and arcs go in the order of their reversed bits. | By ID alone, a few orderers would have all that is under way. |
| How long is a pile? | It grows while the one before it is sent, up to 96 KiB for each arc. So a slow pipe streams, and a fast file's piles grow until they are full. | A fixed length makes a pipe wait, or needs a second rule for when it is slow. |
| How is it sorted on disk? | Records are dealt into 64 hands by their arcs, and each hand is read back whole and sorted in memory. The export's spool holds them, so they are checked and bounded by the free space. | Merging sorted runs for hundreds of places at once reads 2 KB at a time. |
| What does a checkpoint count? | Places in the order of sending. It lists the piles that are unfinished, each with the input's hash at its end. | Places in the input would leave a pile of three million lines in doubt after a kill, where 10,000 are promised. |

Piles depend on timing, so a run that resumes can't cut them again by itself. It makes the listed ones as they were, and keeps the input's order wherever else the interrupted run may have been.
A pile is in the checkpoint before any of its records is sent. Places within one have no hash, so 0.4.1 refuses such a checkpoint and does not misread it.

**What it broke.** A key's rows became neighbours, so a kill left them in doubt together, and the next run took the first one's value for an edit: 570 of 10,000 repeated keys were named and left, in an independent test.
A sorted pile now sends only a key's last row that has no condition, and a file's pile grows for 1 s, so a short file is one pile. A row in doubt whose key has a row in an earlier pile is still named and left, as in 0.4.1.
The ring can't tell that value from an edit that put it back. The killed run's idempotency keys could, but only for five minutes, so that was not built.

**What it gains by itself.** `bench/loopback.py --records 400000 import`, twice each on a busy machine: three nodes took 117 and 125 µs of CPU a record before, and 95 and 86 after. The command took 11 µs either way.

## The sort undid a restore's spread

An export is in the order of its IDs, so `import` has long read it at up to 512 seams at once. The sort put each arc's records together again, and the window then covered two or three ranges. An orderer's line of 10 Mbit/s carries about 350 records a second.
No benchmark on one machine showed it, as those had no slow uplinks or imported new keys. These are single runs among 3,200 real nodes, of one export of 1.5 million records, at `20fb1b70`.

| order | records a second |
| --- | --- |
| By seams, and then sorted | 850 |
| From the top, and sorted | 600 |
| Shuffled, and sorted | 17,000 |
| By seams, with 0.4.1's command | 12,000 |

For a while a file with seams kept the order in which it was read (`c8aa0460`). That gave up bundles, and left an export with no manifest at 600 a second.

## Arcs take turns

Each arc now gives out 64 KiB and waits for the next round. A record's round is known as it is read, from what its arc has had, so hands are kept by round and spooled as before.
A pile is not full until it has 2,048 arcs or half of all, so an export in a pipe spreads too, as far as the spool reaches.

| option | verdict |
| --- | --- |
| Finer arcs, by the input's density | Not built. The order would have stayed a function of the ID, but the density must be guessed before the first spill, and long values give no guess. |
| Turns that are spans of IDs, cut while the input ascends | Not built. It helps no other skew, such as a shuffled part. |
| Find seams in a file with no manifest | Not built. A key's last line must win, so the whole file would be parsed twice, and pipes and most compressed files gain nothing. |
| **Turns by arrival** | Chosen. A key's rows that are in memory together share a turn, so the last still replaces the others. |
| Turns of 128 KiB | By calculation their wait is 0.8 s, and the window's 73,728 records then allow 93,000 a second. |

An export of 2 billion records with no manifest is the worst case. A pile of 16 GiB then has about 190 neighbouring arcs, and their busiest orderer has several. That is 15,000 to 20,000 a second by calculation. With the manifest it has 512 places or more.
A checkpoint names its turns' length, so one from before them is made again in its own order, and a build from before them refuses a new one.
