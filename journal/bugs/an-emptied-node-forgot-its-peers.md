# An emptied node forgot its peers

**The problem.** A node remembered its peers only in its store. With that emptied it had its seeds, and whoever still pinged its old address. A home server that comes back at a new address, after its seed has left, had neither. It never rejoined, in 3 of 3 staged
runs and after 3 of 12 random wipes, and its status named no problem.

| option | verdict |
| --- | --- |
| Move the list from the store to `state.json` | The simulator would no longer cover it, and a node that went back to 0.3.0 would find a stale one. |
| Keep addresses there, and greet them as seeds | Another ring's node at a reused address would be reported as a refusal. |
| **Keep a second copy there, with keys** | Chosen. It is used only when the store names nobody, and is written when the core writes its own: once a quarter of the twelve have changed. |

A member that is not ready now also says that its seeds are silent, as a newcomer does.
