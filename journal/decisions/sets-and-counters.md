# Sets and counters

Read, change and put on a condition managed 1.2 additions a second on a list of 3,000, and some of 48 editors gave up. The orderer now applies an *edit* to the key's tip,
as it does a put. Resends and idempotency keys come with that, since a note keeps the edit's answer.

## How a set is told from a value

| option | verdict |
| --- | --- |
| A mark at the start of the value, as Redis's HyperLogLog has | Export, import, `diff`, the feed and 0.3.0's tools would need no change at all. But a user's own bytes could then become a set, and `MGET` would show that stored key as missing. |
| A kind beside the value, in a field that 0.3.0 skips | An old gateway would export a set as plain bytes, and an old hub would pass it on so. |
| **That, with the value in another field** | Chosen. 0.3.0 can't decode a set, so it refuses. Its listings fail once there is one. |

`TYPE`, `STRLEN` and `HEAD` leave a long value where it is, and learn only its version and length. So a set's version shows its kind, and no report grew.
An edit's version hashes in the old one: two orderers may apply one edit to different values, and caches compare versions.

A checksum covers the kind too. Otherwise `diff` would miss a set that was replaced by its own bytes.

## Smaller choices

- A set is one CBOR array, of up to 512 KiB. Front coding should shrink catalog keys, but the limit could then not be stated in users' terms. It was not tried.
- `SSCAN` answers in one call, as Redis does for small sets. Each call reads the whole set, so a cursor would only multiply that.
- An edit that changes nothing keeps the version, and the feed doesn't show it.

## What went wrong

`import --collect` first kept 2 of 10 books. An import holds one waiting line for each key, and lets a later line replace it, which is right for puts. The lines now queue, and those
that wait go as one addition, so an author of 5,000 books doesn't take 5,000 round trips.

The first description of a value nested one choice in another, and the generated Python client then read base64 as a dictionary.

## Checks

`crates/history/src/tally.rs` judges increments, additions and reads exactly, with no search, as each answer names its place in the order. One story uses it on 32 seeds, whose owners crash,
pause, leave and are cut off. So do a third of the random campaigns' seeds. The load tool's workloads have no edits yet.

## Speed

`bench/editors.py`: 24 real nodes on `wan.json`, with uplinks of 10 Mbit/s.

Three runs of a release build of `1b829de9`, on ten CPUs of [a machine that did only benchmarks](../figures/what-trails-cost.md). Every count was right.

| | target | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- |
| Additions a second, 48 editors | 50 | **23** | **20** | **22** |
| Their waits, p50 / p99 in ms | | 1,948 / 4,393 | 1,809 / 10,886 | 1,644 / 6,816 |
| Increments a second, 48 editors | 200 | **163** | **190** | **167** |
| Their waits | | 282 / 612 | 223 / 764 | 250 / 1,018 |
| An addition's wait, alone | 160 / 330 | **381 / 466** | **333 / 362** | **355 / 531** |
| An increment's wait, alone | 160 / 330 | 129 / 190 | 130 / 136 | 148 / 153 |

Both rates missed their targets. An earlier run of a debug build on a crowded machine
gave 18 additions and 163 increments a second, so processor time is unlikely to be the limit.

Each addition sent the whole set of 60 KB, and each increment 16 tagged notes, to six members. Accepts now [carry only what changed, and members pass them on](../bugs/a-hot-range-settles-late.md#what-was-changed). The two were not timed apart.
Three runs on four CPUs of a busy machine then gave 179, 261 and 154 additions a second, and 298, 307 and 302 increments. The last two had a central orderer too.
A lone editor's median was 192, 124 and 148 ms for an addition, and 245, 183 and 236 for an increment. The latter is worse than before. Each run draws one new path, and it is not known whether that is all.
