# Reports that misled after losses

**Found by** an independent test of the status page, which killed nodes and read what it said.

| it said | cause | fix |
| --- | --- | --- |
| 298 records of 300, for days after an outage | The outage's alarm is a record of the ring's own. Its grave was taken off the count twice. | Only live records of the ring's own are taken off. |
| 0 nodes lost, after the fourth of five had died | A node that nobody answers empties its table, and the absences went with it. | They are kept aside for reports, until the node is listed again or an hour has passed. |
| A set "can't be read now" | The page took 409 for a failure. | It is an answer. |
| "Can't reach the ring", on a gateway that served every get | With no `--host`, it shared a host with every peer, so none could show that its network worked. | Two peers on different hosts show that too. |
| Ranges are "missing from" live nodes | That was the word for a copy that has yet to be made. | The check says how many copies there are, and first names the silent nodes. |

**Rejected.**

- Leaving the absences in the emptied table. Rules for late writes and broadcasts read them, and a report must not change those.
- Counting all that the emptied table listed as lost. A node that loses more than 32 at once has been cut off itself.
- Any peer as a witness, if no other host is known. A machine with several nodes that is cut off would then blame the ring.
- Counting every range in `ranges_short_of_copies` while there are fewer hosts than copies. Programs read that field as work that the ring can do. The page and `ring` say it in words.

**Tests.** tests/test_status_page.py, and `a_record_of_the_rings_own_changes_no_count_before_or_after_its_deletion`.
