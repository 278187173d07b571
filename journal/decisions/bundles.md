# Bundles add no rule

**The problem.** An imported record cost 21 messages, and a gateway 90 µs. A trial sent one opaque value that members unpacked under one stamp, and was four to five times as fast.
It had no conditions, resends or trails, and its first version lost records.

## Options

| a bundle is | new rules that it needs | verdict |
| --- | --- | --- |
| One proposal with one stamp and one vote, as in the trial | A later write of one key makes a member withhold its vote for all of them (rule 22). A vote for that later write must not count for the rest. A vote must name every state's salt. A seal or a split may take half of it. Its idempotency key needs a place to be noted. | Not built |
| Whatever the entry node happens to have for one orderer in a round | None. But each write still has its own admission, forward, timer and reply: a third of the entry node's time. | Not built |
| **The same attempts, proposals and outcomes as ever, written together** | None | Chosen |

The receiver takes a bundle apart before any rule sees it, and messages may already be lost, repeated and reordered. So every run with bundles is one that the model checker explores, and no model was changed.
Two things at the entry node went by one key. Both now err on the safe side for a bundle: a break of the clock counts if it touches any ID between its keys, and a quorum's reports on one key excuse no strangers.

The price is that an orderer still keeps a proposal and a session entry for each write, and a member a vote.

| question | chosen | why |
| --- | --- | --- |
| Who groups a batch? | The port, by how close the IDs are; then the core, by its routes | One request for a whole batch would pass admission as one, though in a large ring it is 500 lone writes. And one dead range would hold all of its room. |
| A chain for the accepts? | No. The orderer sends three copies, and members pass them on, as for any busy orderer. | The ring sends six copies either way, and an import keeps hundreds of orderers busy. |
| Flows or datagrams? | Flows | A bundle of 50 KB is 42 datagrams, so at 0.5% loss one in five would wait for a timeout (calculated). |

## The reduction

A model of two keys would carry its own code for parting, and so check nothing that the product does. What bundles add is all at the entry node, so `bundle_model.rs` explores that code itself.
The models assume four things of a lone write's sender, and it checks them for each write of three, in 26,833 histories of four steps.

| the model's guard | checked of each bundled write |
| --- | --- |
| Every attempt has the write's ID, and a serial names one request | The same, after `Submit::unbundled`, however often the bundle has parted |
| `Send` and `BeginAnew` in `endings.rs` | Attempts that may apply share a birth. |
| `GiveUp` | "Not applied" comes only once every attempt is refused. |
| `Hear` | A result is the one that an orderer gave for that write. |

Receipts are not among them, as bundles have none. The date's two rules above are left to the seeds.

## Tests

Two seeds in three send bundles: up to eight neighbouring keys, with conditions and idempotency keys, racing the other clients. `internet-import` feeds an import through kills, joins and a pause while rivals edit what it has just stored.
