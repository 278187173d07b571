# What releases up to 0.4.1 changed

The changelog had grown to 10,238 words, in which the steps that an operator must take were hard to find. It keeps those. These are its other parts, as they were written. Its steps were shortened later: CHANGELOG.md at commit `7c793066` has each beside the change that called for it.

## 0.4.1

This release mends bugs. [Others are open](../../README.md#known-issues). A ring can mix it with 0.3.0 and 0.4.0, and most mends need the nodes concerned to have it.

### Mended

- Late or doubled writes: over TLS after a pause, as a virtual machine wakes or its fellows restart, after a revert of a node's memory or a client's suspend, in a resent batch, through a gateway of 0.3.0, under a very fast or slow clock, and through a node that started behind a cut.
- A member that was put back with its memory served old values, as did such an owner whose change of members another finished. Beside 0.3.0, such an owner undid writes. Damage to the last batch passed for a torn write.
- One machine counted as two hosts, and an office as one. A dead member's address stopped writes. A copied folder in the same home went unnoticed.
- `recover` emptied ranges that had returned, left two rosters when a cut healed wholly or in part, went on without a listed copy or after one had expired, and let an earlier recovery win. A leave over HTTP, or damage, dropped set-aside records.
- `import`, undo files and `revert` undid later edits. `import` stored damaged or misread input. `export` replaced backups that were needed. Followers missed changes or starved.
- Half an upload over HTTP/2 replaced a record. A keyed batch was called unapplied. The example site could edit another key.
- Deletes and rewrites overfilled full disks for good. A folder that 0.4.0 overfilled opens again, if its file system can punch holes.
- A withdrawn token read and wrote on, one token could take every follower's place, a proxy's password went in the clear, and a stranger could take the ports' memory. HTTP/2 connections and a crowd's TLS handshakes were dropped, and batch gets and long bodies froze the ports.
- `recover` revived deleted keys unnamed, and read only the last of two damaged stores. A last good member dropped its copy for a quorum of old disks. The feed missed the restore of a whole ring. An export that was cut short imported as whole.
- A failed `authority retire` took effect later, and `require-version` skipped its guard. A seed admitted on its own word, and owners took a read-only node's writes on the table's.
- `status`, `ring`, the status page and the example alerts hid outages, lost nodes and refusals.
- Fresh idempotency keys were refused after load, joins and leaves. One slow disk stopped repairs and puts, and a copy stopped listings. A full node lost its ranges by a reboot. A write to a dead range stopped the rest of its batch.
- Nodes behind NAT, and gateways, lost the ring. `--map-port` let a short lease lapse. The container had no `/tmp`. An office stopped when its router got a new address.
- A stop or `QUIT` lost values that `GETDEL` had deleted, and writers that read no old values held the ports' memory. A read-only member could write by posing as a go-between. A file system with no `fallocate` had no reserve.
- `revert` exited 0 with a vandal's work left in a set or counter. An undo file outlived a recovery. `recover` exited 2 after its orders had acted. Nodes that left counted as lost. A gateway that reached both sides of a cut served only one.

### Costs

On loopback, the mean peak rate is 11% lower, and the p99 at a fixed rate about 5 ms longer, in [three runs](what-the-fixes-of-0.4.1-cost.md).

| commit | change | cost |
| --- | --- | --- |
| e4a125e8 | The store's `witness` has a second page. | A second sync for each batch |
| 1227d0b9, 14268fd2, e920cad5 | Dates name their timeline and its breaks, which a new row stores. | About 20 bytes a write. When most of a range's members restart, its writes in hand fail. |
| 14b723e3, 57ca0ebd, 52c92489 | Packets have postmarks, and a member can challenge its owner. | 9 to 14 bytes each. A round trip after a stall of half a second. |
| 32db5be4, 57ca0ebd | Members audit an owner beside 0.3.0. | A round trip for each write there |
| 5c2d6d20 | An owner counts each write against its uplink at once. | Across the internet, a burst beyond 100 ms of the line is put off. |
| c4f91905 | A cut counts against a write's time. | One that arrives while most of its members have been away for 5 s has 5 s less to begin. |
| 6993c22d, fabde8f5 | Two messages ask unknown members about a cut. A write that is late by a postmark waits for a poll. | A round trip in either case. A node that started behind a cut refuses writes until it lists the other side. |
| 487349a2 | Owners check writers' credentials, and a seed asks three members. | A signature check for each pair that writes. Two round trips for a join. |
| 46f5f710 | A member says that its disk lags. | A change of members can hold requests for two of its syncs. |
| 135f3c8c | Two messages ask about idempotency keys. | Up to 45 MB of memory |
| 616b2aaa, 37037b51 | A full store keeps room to merge, and its tables may have holes. | Rewrites wait for merges, and deletes of absent keys can be refused. |
| b756fb68, bb36190d | A leap of all wall clocks breaks the ring's time. A handover tells of breaks. | Writes in hand then fail. A range moves back up to 4 s later after a cut. |
| d117698c, ce92a603 | A write through a go-between has an endorsement, and a boot begins with 16 bits of its node's key. | 208 bytes. An earlier release's write passes a read-only go-between only to an owner that has heard such a node directly. |
| 5ba5e7f5 | Rosters name restarted sealers, and a new row keeps an office's outsiders. | About 36 bytes, and 15 a member, for each of four mass restarts. An unlabelled office that restarts with differing addresses waits for the odd one. |
| 48cf3645 | Rosters keep the former eras of merged spans. | Up to eight of about 55 bytes, after a restart of all of a range's members |
| fc18cdd1 | A Redis connection that asked for old values closes late. | Up to 2 s at a stop. Such values share 40 MiB. |
| b8041c60, 843b51a8, ee65e6b8, f2e8ec41, a10cc4a1, 066d44bd, cd804251, 9fdb0b57, 2427a92c, 88233674, d5195595, 71967297 | Profiles, statuses, rosters, buckets, pulses, writes, recoveries, cursors and feed pages have optional fields. | A few bytes. `recover` can wait up to 110 s for a silent node. |

## 0.4.0

Writes across an internet wait about half as long, and a node needs no open port. Sets, counters, a change feed and idempotency keys are new.

### Lost writes and wrong answers that are mended

- A recovery that did not end could be finished by members that returned, which set their later writes aside, or could stop their range. It now changes nothing until a majority of its new members has decided.
- Members that woke together after a recovery did not ask its survivors, and could serve old records in a ring with no other node.
- A recovery could prefer an old value that had been copied late, or one from before a write that was made during a copy.
- A recovery brought back every key whose deletion only a damaged disk had seen. Salvage now keeps deletions, and `recover` names the keys that it can't tell from lost rows.
- A founder that was restored from its first day, out of the ring's reach, could found a second archive with newcomers.
- Members that were revoked behind a cut could serve a recovered range's old records for a minute or more after it healed. They and the nodes that they reach need this release.
- `authority retire` undid a revocation that only absent nodes had heard. It also no longer waits an hour for lost nodes.
- A paused virtual machine began writes long after their deadline, and a slewed clock let a write outlive its command. The entry node needs this release. A node now takes no write until its peers have set its clock.
- An owner that was put back with its memory could undo a write. Members now refuse its writes, in every range whose members all have this release.
- Such an owner also answered batches of gets and listings without the writes that it had forgotten. The range's members need this release.
- A node that was put back with its memory could acknowledge a write that was never applied, or answer a get with an old value. The entry node needs this release.
- Behind a proxy, `put` could be applied twice, commands took a page or a cached reply for an answer, and fences could turn off unseen. Any client can now ask for a [receipt](../../docs/proxies.md#receipts).
- A batch of `import` or a bulk `delete` that was sent twice undid edits made in between.
- phpredis showed stored keys as missing after a refused `MULTI` or `SELECT`.
- A recovery could bring back an acknowledged write under a version that no client was given. The entry node needs this release.

### Added

- A node whose port is closed holds ranges, through [relays](../../docs/network.md#relays), once the ring requires 0.4.0. Open nodes relay with up to a quarter of their uplink, and the last two may not `leave`.
- A node whose router's table is full says so, and sends everything through relays.
- [Sets and counters](../../docs/api.md#sets-and-counters), on both ports, and `import --collect`.
- A [change feed](../../docs/changes.md): `/v1/changes` and `ringkeep follow`. `ringkeep history` and `ringkeep revert` read the archive that `follow --out` keeps. A batch's put takes `if_absent_since`. They need `require-version 0.4.0`.
- A write with an [`Idempotency-Key`](../../docs/api.md#idempotency-keys) can be sent again through any node. `put`, `delete` and `import` do so.
- A token may have a [name and key prefixes](../../docs/api.md#access). `GET /v1/token` shows them.
- The HTTP port speaks HTTP/2, with TLS and without. A gateway keeps 16,384 connections, and serves them on several threads. An overloaded node may hold an HTTP request for 2 s before it refuses it.
- `--map-port` speaks PCP and NAT-PMP too, passes over a connection that is down, and logs why a router refuses.
- The simulator and the load tool take `--churn nightly`.

### Faster and steadier

- A write no longer asks its owner for the time first, which saves a round trip in a large ring.
- Across an internet, [a central member](../../docs/internals/placement.md#the-orderer) orders each range's writes once the ring requires 0.4.0. The owner is still the successor, and holds a copy.
- A write that is in flight when its key's owner dies, stalls, restarts or hands over gets its true answer from the next owner, [but for a few cases](../../docs/internals/resending.md#what-still-ends-unknown). That begins with `require-version 0.4.0`. Until then, more such writes end unknown than under 0.3.0.
- Gets wait less after a member's death and during a change of members. A gateway's popular keys no longer take a detour.
- When a large ring loses or regains a region, [retries no longer keep its slowest hosts swamped](../../docs/internals/ring.md#upheavals). A member that is over a second behind then refuses requests as `overloaded` until it has caught up.
- Across an internet, a busy owner has members pass its writes on, and sends only what each changes.
- A busy gateway with four cores or more spreads its requests over [several threads](../../docs/internals/architecture.md#lanes). It asks for a 32 MiB receive buffer, which `net.core.rmem_max` must allow.
- `export`, `--since`, `diff`, `delete --prefix` and the new `count` read up to 256 ranges at once through a gateway, from all of their holders. `diff` and an export to standard output now [use temporary files](../../docs/commands.md#export). `import` no longer takes a few slow records for a queue, and restores a new export to up to 512 owners at once.
- A node lists up to 262,144 peers by default, where it was 32,768, so gets take one hop in rings up to that size. Tables are rebuilt sooner after all nodes restart.
- A node that shuts down cleanly gives up its votes after 6 s, so its ranges still survive three more losses. Only the copy waits for its return. A copy ends when the member that it replaces comes back. The owner needs this release.
- Members of a large range that missed scattered writes come into step in seconds. That could stall, and keep a dead member seated. The owner needs this release.

### Other fixes

- An idle ring serves Redis pipelines of `SET`, `GET` or `INCR` on one key, and of long values on a slow line. Pipelines of `SMEMBERS` hold up no other client.
- A cut of a few seconds no longer passes for a slow line.
- Every node of a large ring shows a narrow outage. The status page warns when a range has no copy to spare, and a trace no longer reads the value.
- Copies no longer run past `--max-disk`. A node declines a range that would not fit.
- A write that is sent just as a paused process wakes is begun.
- Suspend-to-idle and a frozen cgroup no longer count as a restart.
- A node with an emptied store rejoins at a new address, though its seeds are gone.
- `check` no longer takes a moving range for one with no quorum.
- Commands heed a proxy's 429 and `Retry-After`. `import` slows down when it is refused, and fits its batches to a proxy's limit. Its `line_at_risk` is always null.
- A value that quotes a request no longer makes the next one fail. A 412 for a weak ETag says so.

### What it costs

On one network, [peak throughput](../../docs/performance.md#throughput) with busy keys is a third below 0.3.0's with three copies, and under half of it with seven. An idle node takes 4 MiB more memory, and one that loads 700,000 records peaks about 40 MiB higher.

## 0.3.0

Disk format 2 and wire version 2, each with new optional fields. A ring can mix this release with both of those that call themselves 0.2.0.
**Upgrade soon: 0.2.0 can lose acknowledged writes.** A range has a fix once all its members have it.

### Lost writes and wrong answers that are mended

- Several restored disks, a backup that was restored twice, or the backup of a founder or a lone survivor undid acknowledged writes. So did an ended roster that overtook the live one.
- At R = 2, a member beside a blank one acknowledged writes by itself, and missed those that a copy of its folder had taken. `check` and `recover` took a half-recovered range for served.
- A write that got 503 or 412 just as its owner was cut off could be brought back by `recover`. It now gets 504.
- Members that had come to share a host counted apart, so one host could hold all that a write was acknowledged on. An edited invitation shrank a range, and an early key backup invited into a second archive.
- A node deleted the last copy of a range after salvaging it. A passing read fault erased synced batches. Salvage brought deleted keys back. A bad bit in `witness` hid a cut journal.
- A node deleted an earlier damaged store that had last copies, and any file whose name began with `store.damaged`. `leave` exited 0 on a node with salvaged last copies.
- `recover` took an older copy over a salvaged one's writes, or an older salvaged copy over a newer one.
- An owner that was put back with its memory, and later restarted, undid a write that a quorum of the others held. Where the quorum needed it, a routine sweep was enough to undo any.
- A backup from the middle of a copy, or of a node that held nothing, could help a second old disk to bring deleted keys back for ten minutes after it was restored.
- A `recover` that did not end undid acknowledged writes, and set nothing aside. `revoke` said nothing of set-aside records.
- `recover` ran twice, passed over copies that it had listed, erased what it replaced, and lost to an earlier recovery.
- With one or two copies, a founder that was restored from its first day founded a second archive, in full reach of the first.
- Members that restarted or woke together after a recovery served its range's old records, and took writes that were lost. Those that had been revoked meanwhile did so for ever.
- `revoke` shut out nodes that a range needed. `leave` reported a leave that was not on disk.
- Writes were begun after their deadline: by a woken node, on a busy connection, by an owner with a slow clock, and after their command had exited.
- `GETDEL`, `GETSET` and `SET ... GET` destroyed long values that they could not return, a rival's among them. A node dropped their replies to free memory.
- A `#` in a path, or a proxy that tidies paths, had a write change another key. Conditions in a batch's headers were ignored.
- Quiet nights broke a chain of backups, or put changes on the wrong base. Good backups were replaced by worse ones. A restore that was run again lost changes.
- A resumed `import` undid later writes, lost its progress if it stopped sooner than the first run or if the file was imported with other options meanwhile, and could be undone by the run that was killed, even in its last wait. A PUT with no length stored an empty value.
- `import` and `delete --from` misread stray quotes, rows of several lines, and bytes that can't be decoded.
- Ctrl-C on a pipeline had `delete --from` delete a key that nobody named, and `import` store half a value or overwrite another key.
- A proxy's second copy of a command's write undid a later one. A command missed a proxy's switch to another ring of 0.2.0.
- The example catalog repeated an edit, and lost books from its index.

### Other fixes

- Withdrawn tokens went on working. A read-only node wrote after an edit of its key. Keys could steer a terminal. A revocation was forgotten after a full disk.
- A datagram or stream of wire version 1 could be forged once its sender had been put back with its memory.
- A newer authority key stranded a node that had been away. Notices were sent as a whole list. `revoke` named joiners' throwaway keys. The systemd unit failed every 10 s after a leave.
- `recover` mended only one stretch at a time of a range that reached over several nodes, and could stop short.
- `check`, `ring` and `recover` reported a range as healthy while it was down.
- `ringkeep host` stopped all its nodes on SIGHUP, and after an upgrade. A notice stopped a node whose disk hung. One `SCAN` pattern stopped both ports.
- `host` lost its program when an upgrade moved a link. `leave` hung on a full node that had missed a recovery. A read-only node answered a `GETDEL` of a missing key.
- Long values flooded a line or a node's memory. A range with no quorum, or a busy key, had a node refuse other keys.
- A range stopped though it had a quorum: a change of members led to a roster of the dead, or waited for a whole copy. A restart during a copy stopped listings, and a new owner stopped the copy. Many tombstones stopped a takeover.
- `revoke` succeeded through a node that could tell nobody. `authority retire` undid a revocation that its node had yet to hear. Without `--now`, it now refuses while a node of the ring is silent, has other notices, or was lost in the last hour.
- `/readyz` could fail a sound node by chance, and passed a cut-off one whose queue was full. In a ring of up to 32 nodes, status pages stayed green while a narrow range was down.
- `recover --intact` could leave a narrow range alone. A woken node refused a connection's new writes for a short backlog.
- At R = 1, nodes that stopped together never met again, and a lone node that crashed in a change of members waited for `recover`.
- `import` refused valid cells of many lines, and long values on a slow line. Restoring a long chain of small `.zst` files took hundreds of megabytes.
- A batch get of zero bytes, `EXISTS` of long values, and `SCAN` beside an export were refused. Steady uploads and slow readers were cut off.
- Two leaves at once never ended, and nor did one beside full nodes. Now one of the two is called off, and the other kind is refused.
- A node with an emptied disk could leave while a far range behind a cut still named it.
- Of two members on one host, the one with the records could lose its seat. A throttled line was called slow if the nearest peer's TCP port was closed.
- An owner that woke from a pause could excuse a living member, and so stop its range.
- A node blamed its own link for two peers behind one narrow router.
- A step of the wall clock stopped a range beside a dead minority.
- The background pass checked the page cache, and not the disk. Deleting long records among short ones freed no room. A bad bit in a store of format 1 aborted the node.
- On overlayfs an owner could read for ever, a join could never end, and `check` called a ring at rest unsettled. Hung reads stopped puts of other keys. Copying a range again after deleting it read gigabytes.
- A node that was short of processor time took a stall for a slow line, and refused a light load for seconds. After a pause, its late answers made its peers wait seconds to ask again.
- A node whose disk another program had filled again and again took no ranges for up to a day after it had room.
- A disk with no inode left stopped gets and deletes. Converting or salvaging a store asked for up to twice its size in free room.

### What the fixes cost

- A write takes one more round trip unless its entry node has written to that owner in the last minute. In a large ring that is nearly every write. So does every write from a node of 0.2.0 to an upgraded owner.
  Among 100 nodes on an emulated internet, the median write went from 187 to 213 ms, and the p99 from 453 to 652. Gets did not change. Peak throughput on one machine was 16% lower, and 29% in the worst of three pairs of runs. [The journal](what-the-fixes-cost.md) has every run.
- A recovery that may lose writes seals a survivor as it copies to it. If its agent then goes off, the range can wait for it, even if the missing members return. Another `recover` does not always end that wait. `--intact` leaves a half-recovered range alone, and `check` names the sealed members.
- `GETDEL`, `GETSET` and `SET ... GET` take one more read, and rivals for a long value, or for any whose owner runs 0.2.0, may get `-TRYAGAIN`.
- A node of `e25bc9c` has to repeat its first message to an upgraded peer that its table lacks.
- A connection or a batch has 64 KiB to 4 MiB of writes in flight, by how long they take, and a full line refuses more long values.
- After a restart, a node votes 1 s later if a fellow member is dead, or if all of them have restarted. It is seated a round trip later, and makes up to 12 short TCP exchanges.
- After a pause of 4 s, a node votes a round trip later, or 1 s if a whole quorum was paused. It makes those TCP exchanges then too, and dials one lost peer every 10 s.
- When an owner is replaced, a write whose condition fails waits for the old owner's word, or 3 s for its silence, and a few more writes end as unknown. An owner that withdraws a change of members holds requests for about 1 s.
- A client that reads no replies to `GETDEL` or `GETSET` can hold memory for 30 s, while others' large requests wait or are refused.
- A node that is so starved that a sync takes 8 s hands its ranges over. Beside a copy, a listing of keys is sure of only a quarter of `--max-upload`.
- While someone watches the status of a ring of up to 32 nodes, that node walks it every 8 s. `/readyz` makes up to 33 reads, where it made 8.
- After an unanswered write, a command waits about 10 s before it exits. An import that follows a killed one first waits about 17 s, and one that resumes reads back what it had stored. A leave takes 1 s longer.
- A record that was copied takes up to 40 bytes more on disk.
- The leave of a node whose disk was ever emptied or found old asks the ranges of the 64 nodes before it, and waits for any that has no quorum.
- Salvaged and set-aside records take room until their range has them, or an operator discards them. `recover --intact` may set stale records aside too.

## 0.2.0, as last released

Commit `a18be24`.

### Lost writes and wrong answers that are mended

- An old disk beside an emptied one undid acknowledged writes. It could also revive a roster that had ended, and bring deleted keys back. [The quorum rule](../../docs/internals/replication.md#rules) is now strict.
- An old disk went unnoticed once its node had been replaced, and could join the next old disk, however late, to revive a roster.
- A write was begun after its deadline, and could undo a newer one, if its machine had been suspended or its owner had waited for a disk.
- So was one that had been held up at a relay or in the network, if its owner's wall clock was behind.
- `export` replaced the base of a chain, `import` applied changes to another state than theirs, and `verify` passed backups that could not be restored. All exited 0.
- An undo file overwrote edits that were made after its `diff`.
- Clients that keep a `SCAN` cursor in a double skipped keys.
- A node that ran as `nobody` in a user namespace let every unmapped account write.

### Faster and steadier

[Performance](../../docs/performance.md) and [scale](../../docs/scale.md) have the figures.

- All that a node sends passes [one budget](../../docs/internals/budget.md), at a rate that it learns, so a flood no longer drops heartbeats and votes.
- An [overloaded](../../docs/internals/overload.md) ring goes on serving. Long gets and listings take bounded memory.
- Each [hot key](../../docs/internals/hot-keys.md) has hubs of its own, at rates that its members grant. Its remotest readers are spared the detour.
- Gets stay quick while several members of a range wait for their copies.
- Writes go round [a one-way cut, a deaf owner and a slow line](../../docs/internals/bad-lines.md).
- A pause, a suspend or a slow disk no longer counts as a restart. Nodes with [full disks](../../docs/internals/storage.md#the-reserve) serve gets and deletes.
- A [region's return](../../docs/internals/ring.md#a-regions-return) costs a few bytes of news for each of its nodes, and its ranges move back in turns. While it is cut off it keeps quiet, and refuses at once what it can't reach.
- A range at rest has a third of the heartbeats.
- Copies and long values bear reordering, and copies yield to a household's upload behind short and managed queues.
- HTTP serves nearly twice the requests a second. A quiet node takes about a sixth less processor time, and syncs less often.
- Listings fill their pages from many ranges at once, and can be compressed. `SCAN` goes on past the keys that its pattern rejects.

### Added

- `recover --intact`. `check`, `status` and the page say why a range has no quorum, and what a recovery would risk.
- Every node and gateway [shows an outage](../../docs/monitoring.md#outages). `ringkeep ring` lists the nodes lost lately.
- A node [tests its line](../../docs/network.md#bad-lines), and names what ails it. It logs where a slow request's time went, and has metrics of its budget.
- `revoke node --with-invitation` and `GET /v1/invitations`. `ringkeep ring` names each top writer's invitation.
- `require-version`, and a signed apt repository for [unattended upgrades](../../docs/releasing.md).
- `import` reports rounded keys, stand-ins for a missing key, and rows of totals.

### Other fixes

- A ring whose members all had new addresses stayed apart. One that had lost every disk never formed again, and could not be recovered.
- A one-way cut straight after a partition could stop ranges that had a quorum.
- An owner could go on counting a member as blank, and never mend its range.
- A local script's write was refused if it closed its connection at once.
- A store was set aside as damaged if a power cut had left a sector past its last synced batch unreadable.

## 0.2.0, as first released

Commit `e25bc9c`. Disk format 2 and wire version 2. A node converts a format 1 folder at its first start, and speaks version 1 to older nodes, so a ring
can be [upgraded in any order](../../docs/installing.md#upgrading). **Upgrade soon: 0.1.0 can lose acknowledged writes.**

### Lost writes and wrong answers that are mended

- Empty and damaged disks completed quorums. They now count for nothing, and peers unmask most old disks.
- Two runs of one member were taken for one.
- A power cut that tore an unsynced page cost the whole journal. A new storage engine replaces fjall, and salvage keeps every readable record.
- A node restored with its memory counted as fresh, and repeated nonces. A node that has lost time now becomes a new run, and upgraded nodes seal with AES-GCM-SIV.
- A range shrank below three copies when host labels changed, and a join weakened a range.
- A node that started before its disk was mounted destroyed its real store.
- A node that woke from a pause began writes that their clients had abandoned.
- A range could be stuck for good behind joined fences, or with no member that had its records. Members could outbid each other without pause.

### Faster and cheaper

[Performance](../../docs/performance.md) has the figures.

- Ranges are copied from all their members at once, over a transport that random loss doesn't slow and that yields to other traffic.
- Long values go down a chain of members. A put that can't leave in time is refused at once.
- No region, provider or `--zone` holds a quorum while the ring has room elsewhere. An outage is repaired gently at first, and its end costs little.
- Gets ask the nearest members, hubs are chosen by distance, and one lost packet no longer costs a write a timeout.
- Writes resume sooner after an owner dies. A slow disk delays only the writes that need it.
- On one network, gets share their check with a quorum.

### Added

- `ringkeep ring`, `GET /v1/ring` and ring-wide metrics. A node says when it is out of date. `check` says what the ring would survive, and when its totals are partial.
- `export --since`, `--reuse`, `--prefix` and `--manifest`; `verify`; `diff` and `diff --undo`; `import --prefix` and `--if-absent`; `delete --prefix` and `--from`.
- `import` takes keys from arrays, `--key-prefix`, `--value-field`, `--skip-keyless`, and zstd, xz and bzip2. It reports keys that collide.
- `invite --read-only`, `node --max-traffic` and `node --zone`. `status` and the page show use against each cap.
- `GET /v1/keys?prefix=`, `POST /v1/list`, `POST /v1/batch/delete` and `DELEX`. Clients generated from `/openapi.json` work. [A guide for websites](../../docs/website.md).
- Static binaries and Debian packages for x86-64 and Arm, and a container recipe.
- A model checker. `ringkeep-load bench links` and `bench rivals`, `--network FILE`, `ringkeep-sim scale --cut-region` and `ringkeep-faults --previous`.

### Other fixes

- Any path with an MTU of 1,280 works, and a narrower one is noticed. Rings of IPv4, IPv6 and both work, or the odd node says why not.
- A member keeps checking that peers can reach it. After three minutes out of reach it lets others take its ranges.
- Few descriptors or a blocked log no longer stop the node.
- The status page shows only what is true now, and works on a phone and by keyboard.
- Given several nodes, the commands pass over a dead or frozen one at once. A bad value in the TOML file is reported with its line.

## 0.1.0, as last released

Commit `720acaf`, with disk format 1 and wire version 1 unchanged.

### Other changes

- A write that is sent to a dead owner goes on to the next owner, where it used to end as unknown. That needs upgraded nodes, with
  clocks within about a second of each other.
- A node that is short of processor time slows its upkeep, and `ringkeep_slowed_seconds_total` shows it.
- The small side of a cut in a large ring no longer floods the ring with deaths when the cut heals.
- Hubs announce hot keys, so that fewer readers reach those keys' members, and swamped members answer hubs first.
- A new node whose disk is slow at its first start no longer ends up with half a store.
- When memory for clients is short, large requests wait their turn instead of being refused.
- Batches together take at most three quarters of a node's requests, and `import` is faster over long paths.
- Detours end as soon as the direct path works, so a stall no longer leaves uplinks full of relayed copies.
- `GET /v1/check` lists the invitations that the ring's nodes joined with.
- The systemd unit keeps the node's files private.
- `ringkeep dev` remembers `--hosts`.

## 0.1.0, as first released

The first version, at commit `90deafe`, with disk format 1 and wire version 1.

- Linearizable gets, puts, deletes and conditional writes on a Chord ring that repairs and rebalances itself.
- HTTP and the Redis protocol, with tokens, TLS, a status page and Prometheus metrics.
- Invitations, revocation, replaceable authority keys, and encrypted traffic between nodes.
- `import`, `export`, `check` and `recover` for the archivist.
- Caps on upload and disk, gateways, UPnP and a Debian package for the volunteer.
- A deterministic simulator, a fault suite on real processes, a load tool and fuzz targets.
