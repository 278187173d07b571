# A recovery reads caches

> Superseded in part by [Only the larger side recovers unasked](only-the-larger-side-recovers.md).

[A range was started empty](../bugs/a-recovery-ignored-caches.md) while running nodes had cached all of it. A cache had been kept from recovery on purpose: it can be a day old, it lacks whatever was evicted, and its rows had no stamps.
Two later bugs changed parts of this: [a second recovery](../bugs/a-second-recovery-hid-the-first.md), and [undated rows](../bugs/keep-served-no-undated-cache.md).
The options below were weighed by reading, and only those in bold were built.

## How the merge reads a cache

| option | verdict |
| --- | --- |
| A party moves its cache back among its loose records, and the merge is unchanged | It rewrites the range while the party should stand still, needs room for that, and restarts the cache's day each time an order is called off. |
| List caches only if no member is full | A member that has been off for hours is full, and older than the caches. |
| Order versions by their trails' ticks, with no change of format | That orders two records, but not a record and a full copy's absence. |
| **Each row gets its stamp, and a listing has the cached keys beside the others** | Beside a current member every cached row is known to be older, so the common recovery has no doubts. |

A loose copy's keys are served without a question, and a cache's are not. A loose copy was whole when its range moved, at most half a minute before the loss. A cache misses up to a day of deletes.
A cached grave is believed, since the operator who keeps 100,000 keys in doubt should not get back those that are known to be deleted.

Rows that 0.5.0 cached have no stamp. Taking them for oldest would lose writes unnamed, and doubting them all would stop most recoveries for a day after the upgrade. The node's fence bounds their age, which settles the common case.

## When a spare copy may go

| option | verdict |
| --- | --- |
| The orderer's word at the move, as before | It says nothing of 30 s or a day later. |
| Go by the failure detector | It knows who is dead, but not who the members now are, or who is blank. |
| **Read one key from the members** | It needs no new message, so it works beside older nodes. |

## Spare copies that a recovery did not read

A node that returns can't tell from the roster whether the recovery had a newer copy than its own. So it sets its records aside, as a member does.
That must not happen to every former member after every `recover --intact`.

| option | verdict |
| --- | --- |
| The roster says whether the recovery had a whole copy | Older nodes would drop the field, and then hold another roster than their fellows. |
| Make every node with a cache a party, also of an intact recovery | After a power cut it would list all keys, where digests do now. |
| **The roll call names the recovery's epoch to those whose copies it reads or does not need, and they save it** | A node that was not called sets aside too much, and never too little. |

## A node that sees a sliver of the ring

A walk through a node that is cut off finds nearly every range lost, and the later recovery wins. A node's table forgets the dead, so its size proves nothing. Rosters don't forget: the walk names every seat of every range in reach.
With three copies, a scattered handful of nodes names four silent ones each, and with seven, twelve. So `recover` refuses when over two thirds of the named nodes are silent. A few neighbours name fewer, so it also refuses when 99% of the IDs have no copy.

A majority would be safer, and would refuse the guide's own case of three survivors of seven. `--range` is no way round it, since a range has the same name on both sides of a cut. A ring that really has lost most of its nodes needs a way, hence one flag.
