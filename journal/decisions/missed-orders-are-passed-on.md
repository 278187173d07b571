# Missed orders are passed on

> Superseded in part by [Orders and graves removed last copies](../bugs/orders-and-graves-removed-last-copies.md).

At 20,000 nodes some are always away, so an operator can't run `erase` again until none is. A node that returns kept an erased value in its files for two days, in a set-aside row for good, and in its entry cache for a day.

| option | why not |
| --- | --- |
| Every node cleans its store after any absence | With 5% of nodes lost an hour that is a cleaning every 20 hours, and one after each flap. It would have to drop former members' caches, which a recovery may need, and it reaches no set-aside row. A node can't tell a partial cut either. |
| Pass on only the time of the last order | It spares rings that erase nothing, and has the other faults. |
| The entry node keeps trying | It forgets on a restart, and would call thousands of dead addresses. |
| **Nodes keep the orders for days, and compare digests** | Chosen. It reuses the order's own steps, costs nothing while nothing is erased, and needs no guess at who was away. |

[An earlier entry](an-erasure-asks-every-node.md) refused stored orders for three reasons.

- *A second replicated log.* It needs no order and no agreement, as an order removes only what counts for nothing. One that is lost leaves the node to the cleaning of two days.
- *A list of what was taken down on every disk.* It has hashes, for as long as the members keep the names themselves.
- *A late order could destroy a last copy of the key's next life.* A node hears the order within seconds of being in touch, so it would have to be sent the new value, and have it become a spare or set-aside last copy, within that time. One that was behind tries just once more. An order is remembered for a day longer than it is passed on, so none is carried out twice.

The digest rides on answers about the time, since gateways ask for those too and are in no table. A node that has been cut off for under 10 s may thus serve from its cache for up to 4 s after it is back.

**Cost.** One new message, from the switch of 0.5.1 on. For two days after an order, about 12 bytes every 4 s. Up to 1,024 orders on each disk and in memory, which is 4 MB if all have 256 keys.

**Tests.** `a_node_and_a_gateway_that_miss_an_order_in_a_short_cut_soon_hear_it`, and `test_a_node_that_was_away_carries_the_order_out_though_the_others_have_restarted`.
