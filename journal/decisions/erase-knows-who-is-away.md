# `erase` knows who is away

> Superseded in part by [`erase` forgets a node only on proof](erase-forgets-only-on-proof.md).

[Its guesses were wrong](../bugs/erase-guessed-who-may-have-a-value.md) in four ways. Exit code 0 must be true of every node, so something lasting must say which nodes there are.

| option | why not |
| --- | --- |
| Former members in each roster | Rosters are too long already, and set-aside records and entry caches are on nodes that never had a seat. |
| Each node saves whom it has lost | A node that goes in a power cut of the whole ring is lost by nobody. It would also be 20,000 lists of the same thousands of nodes. |
| Forget an absence after two days | A disk that is off for three still has the value. Any term is a guess again. |
| **Each node saves its neighbours, for good** | Chosen |

Every node is in the registers of those before it. If all that the registers name have answered, then so have their neighbours, and so on round the ring.
A register is written when the neighbours change, as the remembered peers are.

A node that never returns is named for ever. The ring can't tell it from one that is off, and its disk does have the value. Revoking it is the operator's word that it is gone.
A large ring therefore always exits 4, so the first line says whether every running node is clean.

Incarnations begin anew with each run, so they can't say whether a leave or an absence is the later word. A folder that has left never starts again, so the word "left" stands by itself. A counter covers the leaver that turns back for a late seat.

Gateways are not registered: they keep nothing on disk, and are started and thrown away by the dozen. One that has heard nobody for 10 s drops its cache instead.
That costs a gateway that is wholly cut off the answers that it could have given. A member that is cut off still answers from its own ranges, and is named.

Nodes that only a register or a list of the lost names are not asked. Each silent one holds a call for 5 s, so 6,000 would have added a quarter of an hour to an order of 256 keys (calculated).

The registers' writes reshuffled the simulator's seeds, and one seed of four stories about old disks then said "a put is lost". The put was whole. A pulse that was on its way had given an old disk away, so the range waited for a recovery and was never handed on, as those stories need.
That took 2 of 120 seeds. The stories now let a second pass before the old disks start, and 120 of 120 hold.
