# Release review

A reading of the code and docs apart from their writing, and a trial of the operator's and volunteer's commands from the
docs alone. All runs were real processes of a development build, on loopback or in network namespaces.

## Faults found by running

| what was done | what happened | now |
| --- | --- | --- |
| `revoke invitation --shut-out-nodes`, where 4 of 5 nodes had that invitation | They had nowhere to hand over to, were cut off all the same, and the survivor's ranges lost their quorum. Only a warning in `--help` stood in the way. | It drains, waits, and shuts nobody out until the ring is rid of them. `--now` is the override. |
| Drained those nodes | They stayed for ever, and `status` said "This needs no help". | `status` and `check` say that the ring lacks hosts. |
| Damaged the only node of a ring, then `recover` | "Has not joined", for ever: a node with no range waits for a ring to join. | A recovery order lets a node that remembers no peer stand alone, if R is 1. |
| R = 2 on one host | `check` never passed. A roster grew by a second node of the same host, and could not shrink below "two hosts". | Dropping a seat that shares a host is always allowed. |
| `check` with 4 of 6 nodes dead | "Holding 0 records", with all 300 on the survivors, and 8 findings that only restated the lost quorums. | It counts them, and reports a lost range once. |
| `authority retire` with a mistyped ID | "No longer trusts", while the real key still governed. | Refused. |
| `revoke node` | It wanted 32 digits "as `status` prints it", which prints 8. | It takes a prefix. |
| `set-aside` | It worked, but nothing could end the warning. | `--discard`. |

These worked as written: `recover --range`, the return of the missing nodes (all 300 records were set aside, and a key
deleted meanwhile stayed deleted), raising R from 1, replacing the authority key, expired invitations, the NAT script with
its advice to forward a port, and the Debian package through install, join, leave and purge. There was no systemd, so the
unit's command ran by hand as its user, and its sandbox is untried. It has since passed `systemd-analyze verify` (systemd 252).

## The volunteer's day, with a million records

Two runs, with records of about 90 bytes, R = 3, four nodes and `--max-upload 8`, on a machine whose load average was near 100.

| step | first run | second run |
| --- | --- | --- |
| Records that the new node took | 657,142 | 970,190 |
| From its start until `check` passed | 55 s | 62 s |
| Its peak memory | 48 MiB | 41 MiB |
| From a restart until `check` passed | 2 s | 2 s |
| `leave` | 26 s | 44 s |

In the first run the leaving node's successor list seems to have been short for a moment, and afterwards `check` had one
problem for over 30 s, whose text was not kept. Neither came back in the second run, or in one with 300,000 records.

## The disk cap

A node with nowhere to shed grew past `--max-disk` until the disk was full. Two cures were weighed; only the second was built.

1. A member at its cap drops writes. But an owner never takes a write back, so one that a majority drops can be neither
   chosen nor sealed, and the range could then never move to a node with room.
2. The owner refuses puts while a member is at its cap. Members drop nothing. A closed member loses its seat in one step,
   before any copying, so this bites only when no node has room. The price: one full member of the last three stops a range's puts.

In one run, 600 MB was imported flat out into three nodes capped at 300 MB. Puts were refused after 172 MiB of records. Sampled each
second, the largest folder peaked at 342 MB and came to rest at 277 MB. The overshoot is two seconds of writes, and compaction.

That was first written off as brief. With faster imports it was not. Each row is one run of the same import, sampled every 20 ms or so.

| policy | values | peak | at rest | records taken |
| --- | --- | --- | --- | --- |
| Measured every 2 s | 100 KB | 499 MB | 373 MB | 260 MB |
| Also measured by bytes written, with room kept for a compaction | 100 KB | 252 MB | 219 MB | 146 MB |
| The same | 1 KB | 212 MB | 174 MB | 107 MB |

That was not enough on two crowded cores, where 4 of 12 runs passed a cap of 256 MiB, by 2 and 5 MB in the two that were read. Writes still in
the journal became tables after the node had closed, so room is now kept for those too, and 24 of 24 runs held. The room costs a small cap much of its capacity, and the default cap about 1%.

## Caveats that stood in for faults

| caveat | cure | not chosen |
| --- | --- | --- |
| `/readyz` was 200 on a node that reached no quorum. | It reads random keys, and any answer is enough. | Judging by the node's own ranges: a gateway has none, and one lost range would fail every survivor that holds it. |
| A thief with an authority key and the ring's secret could sign invitations after the key was retired. | The retirement lists the invitations that count. A stream that is already open is checked again too. | Listing nodes: 320 KB in every key file at 20,000 nodes, and every node that was switched off would be expelled. |
| `ringkeep dev` forgot `--hosts`, so a restart moved ranges. | It keeps the flag in `dev.json`. | |

## Faults found by reading

- `store.damaged` counts against the cap, and was deleted only once the node held ranges, which a node near its cap is not given.
- `import` knew when an unanswered write could undo a later line, and left the user to guess. It now names the line. It can't
  prevent this, since nothing can fence a plain put that a frozen node has yet to read.

## Outside code and standards

| what | read against | result |
| --- | --- | --- |
| fjall 3.1.13 | Its source: batch commit, journal rotation, recovery | No mismatch. A commit syncs before it is visible, and any failure poisons the store. A new journal and its folder are synced. Recovery syncs the journal before replaying it, so nothing unsynced is read as durable. |
| aws-lc-rs 1.20 | Its notes on `LessSafeKey`, `Prk::new_less_safe` and `from_seed_unchecked`, and `docs/security.md` | No mismatch. No key and counter repeat, and only seeds are given as seeds. This is no audit. |
| HTTP conditions | RFC 9110, 13.2, as quoted by others | No mismatch: a 404 ignores conditions, `If-Match` comes first, and weak tags match only in `If-None-Match`. |
| Redis replies | Excerpts on `SET`; the rest from memory | No mismatch. `tests/test_redis.py` compares replies with a real server's. |

## Second reading

It covered the changes from `90deafe`, the first release, to `21630c1`, and some twenty commits before them. The reader was a model, and had written none of them.

| fault | cure |
| --- | --- |
| A large write that waited in line for memory then got a whole new deadline, so it could take twice `--deadline`. Both ports did this. | The wait counts against the deadline. |
| `leave` took "holds nothing, and is gone" for success. But such a node may now wait without limit for a range that needs it, so a crash or a Ctrl-C then was reported as a finished leave. | The status says whether the leave still waits. |
| Retirements of one key add up, and a thief can sign one. An invitation kept that way, with no node in the ring, was never shown, and so would never be revoked. | `authority retire` lists every invitation that stays. Letting the last retirement win would have expelled the nodes named by an earlier `--keep`. |
| `docs/promises.md` still gave the 20 s limit on leaving, and the changelog lacked the change to dead owners' writes. | Rewritten. |

**The argument for [writes to a dead owner](../decisions/writes-to-a-dead-owner.md)** was attacked on paper, and held:

| attempt | what stops it |
| --- | --- |
| The old owner gets a higher ballot without winning one, as the drawer of a roster that it had sealed | A claim that finds a seal publishes no estate. One that finds none voids the seal. |
| A void proof spreads to another span when two claims merge | `Claim::restricted` drops its poll of the last writer if the span grows. |
| A member forgets the owner's mark, and then takes an old sweep | The mark is kept while that owner is the last writer of anything held. |
| A source is read before it testifies, or restarts in between | Marks only rise, and testimony is kept by run. |

**The slowed clock.** Clients' deadlines and the limit on a shutdown are in real time. No driver's time is compared with a paced one.

**Upgrade.** Five nodes of `90deafe` (R = 3) took 10,000 records, and were replaced one at a time under 300 requests a second of the
`conditional` workload. Four were stopped and one was killed, each after the load had stopped entering through it. In that one run none of
12,262 requests failed, the slowest took 158 ms, the history was linearizable, and each version's `check` passed after each step.

**Design.** `node.rs`, `entry/mod.rs` and `overlay/sync.rs` each held two jobs, and gave up `node/dispatch.rs`, `entry/attempts.rs` and
`overlay/sync/pull.rs`. The read that asks for a route was written three times, and is now `Read::of_route`.

## Left open

- The simulator never draws a node at its cap. One process test covers it.
- Deleting records seldom reopens a node at its cap: a compaction needs room to rewrite what remains. Compacting piece by piece
  would cure that, but lsm-tree 3.1.10 keeps the types for a strategy of our own private, and its levelled one leaves a small level of
  tombstones where it is.
- The duplicate finder's first 40 matches were lists of constants, fields and imports, and one trait's signature. Nothing was merged.
- No committed test runs two versions together. Frozen messages and a stored folder stand in for one.
- The 8 s after which a hung disk gives up its ranges is on the slowed clock, so a node that is also starved takes up to 16 times as long.
