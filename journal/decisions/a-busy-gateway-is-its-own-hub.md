# A busy gateway is its own hub

## The problem

At 20,000 requests a second, a gateway's gets took 174 / 261 ms among 20,000 real members, and 125 / 185 among played ones. An independent study of speed found why.
A gateway sent its hot gets to hubs, as any node does. The detour costs 50 ms, and Redis replies come in order, so most other gets waited behind one. Played members never called a key hot.

## Played members that show it

`ringkeep-puppets` now calls the busiest keys hot and plays their hubs, queues each reply for its member's uplink, and has machines stand still for 20 ms at a time. `bench/gateway.py` asks for 300 hot keys and 7% of the time stolen.
So its figures can't be compared with those of 0.5.0, unless it is given `--hot-keys 0 --stolen-percent 0`. Grants are fixed at 20 ms, and a hub always has room.

## Options

| option | verdict |
| --- | --- |
| Every gateway reads hot keys from their members | The study's patch. Members share a hot key's time among all who read as hubs do, so 200 idle gateways would make each hub's reads seven times rarer (calculated). |
| A gateway does so while the granted gap is short | Not built. Once it has left for the hubs it hears no grant, and many would swing together. |
| **A gateway does so while it has lanes, or lately had 128 requests in hand** | Chosen. That is about 1,000 a second, so Tidewell's whole load makes at most 68 such gateways. It keeps to the grants, as a hub does. |

No rule of safety changes: a get still shares only a read that began after it came.

## What it gains

Five cores of a crowded machine, 20,000 played members, 12,000 `catalog` requests a second by Redis, without link-time optimization. Old and new ran in turn, twice, with two steps of 5 s in each run. Every answer was right.

| | gets, p50 / p99 | datagrams out a request | µs a request |
| --- | --- | --- | --- |
| `e3a77a0f` | 193 / 288; 226 / 452; 193 / 271; 193 / 288 | 3.1 | 115 to 136 |
| With this, and longer rounds, which so light a load never fills | 144 / 234; 144 / 234; 152 / 234; 144 / 218 | 4.0 | 119 to 136 |

**The cost** is a quarter more datagrams, since a get by a hub takes four in all, and one from the members ten or more. Choosing hubs had cost the lanes about as much time as those now do.
An idle gateway still takes the detour.

**Test.** `hot_keys::a_gateway_asks_a_hub_while_it_is_idle_and_is_its_own_once_it_is_busy`.
