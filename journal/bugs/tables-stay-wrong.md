# Tables stay wrong after a large loss or a restart of all

- **Found by:** The overlay's [stories of absence](../decisions/cheap-absence.md#large-losses).
- **How it shows:** Of 400 nodes, 30 s after two thirds are lost every survivor has a wrong table. After all restart, over half have.
- **Cause:** Survivors take themselves for the smaller side of a cut, and keep their tables. Restarted nodes rebuild theirs from each other.
- **Test:** crates/core/src/ring/tests/known_issues.rs. The one for a large loss is marked as expected to fail.

## A restart of all is mended

Successors were right after 2 s. But each node announced the ones that its scrap of a table lacked, and raised its own incarnation when partners lacked it. That storm of news turned hasty mending off.
A node that found no whole table now does neither, and pulls every shard that differs, until its table stops growing. At 400 nodes all tables are right after 16 s, where it was 36. At 2,000 it takes under 30 s, where it was 47.
Each round sends a hash of every record, so 20,000 will take longer. That was not run.

## A large loss is open

Survivors can't tell a loss from a cut, and keep their tables so that a return is cheap. Their successors are right after 6 s. None of these was built:

| option | why not |
| --- | --- |
| Give the rest up after 20 s | Every longer cut would then end in the dear kind of return: 191 KB and 26 s, [against 89 and 8](../decisions/cheap-absence.md#what-each-part-gains). |
| A roll call: each node asks the last survivor that it knows for those that it knows, which doubles its list. The old table is put back at the healing. | About nine round trips and 50 KB for 5,200 survivors. But a node that is slow to notice the healing would pass news on by the short table, and others would miss it. |
| The same, kept beside the table, for lookups and `/v1/peers` only | The likeliest. It needs a new message and a second table, and gets would still go by the old one. |
