# `erase` forgets a node only on proof

> Superseded by [`erase` forgot a holder with its neighbours' disks](../bugs/erase-forgot-a-holder-with-its-neighbours.md), as to what stays.

[Three ways were left](../bugs/erase-forgot-three-kinds-of-holder.md) for `erase` to exit 0 while a node had the value. In each, something let go of a holder on a guess: a farewell, a full list, a restart.
The rule now is that a holder is let go only on proof, and that whatever is lost on the way leaves it named.

## A leaver

| option | why not |
| --- | --- |
| Mark the folder before the farewell | A seat that arrives while it lingers must be able to call the leave off. |
| Erase its own values before the farewell | That seat brings values again. |
| The runner sends a word after it has marked the folder | The core has stopped by then, and the simulator would not run that code. |
| A second broadcast | Only its neighbours have it in a register. |
| **The core marks its own store, and then tells its neighbours** | Chosen. A run that finds the mark repeats the word, and stops. |

The leaver's register used to go to its successor in a message of its own. If that was lost, the leaver was struck out, and those whom only it missed were forgotten. One message now does both, so it needs no answer.

## A full register

| option | why not |
| --- | --- |
| Drop revoked nodes first, and exit 4 for good once any other has gone | A small ring that had thrown 65 containers away could never exit 0 again. |
| Show all in each status | Every `check` of a large ring would carry its whole history. |
| **Keep 4,096, show 64, and count the rest** | Chosen. One name is enough for exit code 4, and revoking those makes room for the next. |

With so much room, each entry would have crept round the whole ring, a successor at a time. So a node takes only the entries among its own neighbours, unless a leaver hands them over.

## Gateways

| option | why not |
| --- | --- |
| Register them on disk | A first answer would have to wait for a sync, and an emptied disk forgets. |
| Always wait 11 s | A list of 10,000 keys would take seven minutes more (calculated). |
| **Wait only if a run that may have served one has ended, and walk again** | Chosen. The gateway's own 10 s are then a lease. |

Reading for the same mistake found three more, which that rule ends too. A status names only 128 gateways, at random. A node that missed the walk and took the order passed for done, though its register was never read. A node that joined during the orders was never given one.

## What stays

The saved and passed-on orders are still needed. They clean a node that was away, where this only tells the truth about it, and they reach the gateways that no status has room for.
A node is still forgotten if all its neighbours lose their disks before any has a new successor. Only a roll of all nodes, stored in the ring before each first takes a record, would end that.

The rules were not model-checked. A story cuts a leaver's power at every 150 ms of its last seconds.
