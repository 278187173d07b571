# What an idle node sends

**Problem.** An idle node of 20,000 sent 923 bytes a second, against a target of 700, and a quarter of a busy node's messages were upkeep.
Figures are simulated, from `scale --nodes 20000 --records 20000 --warm-up 5 --workload idle --progress`. The rows are worked out from sampled counts, with 71 bytes of headers for each packet.

| bytes a second | before | at `4195490` |
| --- | --- | --- |
| Owners' beats and their answers, with the pulses that ride on them | about 375 | about 125 |
| The heartbeat to the successor, and its answer | 220 | the same |
| News of steady churn, and newcomers' tables | 170 | the same |
| Pings and witnesses, after a lost packet | 70 | the same |
| Comparing tables; fingers | 60 | the same |
| **Measured: median, mean** | **923, 952** | **687, 718** |

Headers are most of it, so only fewer packets help.

## A range at rest beats every 12 s

A beat finds little that something else doesn't find sooner. The ring tells of a death or a restart, and a write to a silent owner sets the members asking. So a settled range beats a third as often, and its members wait 18 s.
Both sides work that out from the roster's feature bits, so no message changed, and a roster with a node of 0.2.0 keeps the old interval. Of 12,000 seeds with 6 s less to heal in, one failed, in a flood of lookups.

Three things had leaned on the old interval:

| what | mend |
| --- | --- |
| An owner that comes back with an empty disk doesn't know that it owned anything. | Members that hear another run of it wait only 8 s. At first one late packet of an earlier run could bring that on, and unseat a working owner. The other run must now have stood for 4 s. |
| A proof that a write is void reached 10 s past the owner's last mark, so a write to an idle owner that had died could end as unknown. | It reaches 20 s (`f21c223`). |
| A beat that came 20 s late began a new 18 s of patience. | It is dated by its mark (`cc5c733`). |

## Not built

| option | why not |
| --- | --- |
| One exchange between neighbours for everything | The heartbeat goes to one node and beats to six, so at most a sixth of the beats could share its packets: about 10 bytes a second now. Pulses ride on other packets already. News and digests must go to far nodes. |
| An answer only to every other heartbeat | About 55 bytes a second, but only an answer proves life, so deaths would be found later. |
| Rarer digests while tables agree | About 30 bytes a second, for missed news that lasts up to four times as long. |
| No archive number in packets between old acquaintances | 9 bytes a packet, or about 480 a second under load. It is what keeps two rings apart, so it needs a home in the session first. |
