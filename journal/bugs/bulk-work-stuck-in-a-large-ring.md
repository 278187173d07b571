# Bulk work stuck in a large ring

**Found by** the first timing of an import and an export through a gateway into 20,000 members, with `bench/gateway.py`. 20,000 real processes then showed the same import, at 2,000 to 3,000 records a second.
No answer was wrong. Three controllers each took an import or an export for congestion, which no small ring had shown.

| records a second | cause | fix | by itself |
| --- | --- | --- | --- |
| Import: about 3,000 in three runs of four | The uplink's rate grew only when one path had two acknowledgements 50 to 250 ms apart. A bundle for a stranger is over sooner, so the rate stayed at 10 Mbit/s but by luck. | Three near peers are sent probes meanwhile (`flow/soundings.rs`). | In the flows' model, values fill 81 to 84% of links of 4 to 200 Mbit/s, at a p99 queue of under 60 ms. |
| Import: 8,000 in one run of three after that | The command's standard was its quickest average wait, and its first average was of one batch. A sorted batch has few orderers, so that was the nearest one's, and far ones passed for a queue. | The first 128 records are averaged, and the standard allows for the spread. | In a model the window stayed shut in 84 runs of 200, and now in none of 3,000. The stuck run itself was not traced. |
| Import: 146,000 at best | 49,152 records in hand, at a wait of 0.3 s | 73,728 | 185,000 in one run, with the soundings |
| Export: 35,000 | A page waits for its sender's upload cap, so the gateway's admission called it slow, and narrowed its window to 80 pages a second. | A gateway's scans have a room of their own. | About 100,000 on a busy machine, with none refused |

**Options for the uplink.**

| option | verdict |
| --- | --- |
| The least round trip of each few dozen strangers | Not built. A gateway that is far from most members would take each sample without a near one for a queue. |
| Grow to a little over what is acknowledged | Not enough: nothing would ever drain a deep buffer. |
| Probes alone | Failed. They pass a buffer of 10 ms calmly while it drops pieces, and the rate ran to 30 times the link's. |
| Probes, with slower steps after losses | Failed. Paths that resent pieces gave calm verdicts of their own. |
| **Probes, under a ceiling of what is acknowledged** | Chosen. That buffer loses 1 to 4%. With a ceiling by the last 0.1 s alone, it lost 17%. |

**The rig misled twice.** Puppets answered no poll, so the gateway spent a fifth of its time on the import's request for a cursor. And their short messages overtook their pages, whose pieces then passed for replays.

**Tests.** `values_for_strangers_fill_the_uplink_and_do_not_flood_it`, `near_orderers_do_not_make_far_ones_pass_for_a_queue`, `a_few_scans_at_a_gateway_take_no_place_in_the_window`.

## The runs that stayed slow

With all of those fixes, two imports of three among 20,000 puppets were still slow. The command's window, the gateway's admission and its flows were then traced side by side.
Puppets also got an uplink for the bundles that they order. Without one, a full bundle had cost no time, and a restore had looked fine.

| cause | sign | fix |
| --- | --- | --- |
| **Admission called every bundle slow.** Writes measure no round trip, so a gateway with no gets knew only its three nearest peers, and allowed 0.25 s. | Its window stood at 21 requests, and the import at 2,300 a second. That is the rate to which 20,000 real nodes had fallen. | Long bundles share the pages' room. The period also allows for the orderers' distance, by their positions. |
| For the same reason, a far orderer's bundle timed out. | Five reads for each bundle, and second copies | A bundle's timeout adds its orderer's distance. |
| The checkpoint was synced on the task that takes the answers. | On a busy disk, saves of 0.5 to 3 s passed for a queue, and the window fell from 6,900 to 550. | Saves have a thread, and a barrier holds back what they don't yet allow. |
| A first pile of 1 s had five records an arc. | Those went as datagrams, so the flows' rate was still 3 MB/s when the second pile came, with a window of 20,000. | A file's pile waits until it is half full. |
| A full bundle's own time passed for a queue. | In a model with home lines, the window stayed shut in 24 cases of 40. | Until batches are full, the standard follows the most records a second over their wait (6 of the cases by itself). Two turns count as no queue (21). |

With only the checkpoint mended, three runs of six were slow, on a quiet machine.

**Wrong guesses.** The collapses came just as the lanes opened, and the send budget seemed to have been cut. Neither was a cause: the line of bundles opened the lanes.
Letting the standard follow that ratio at any window failed too. While the gateway's rate grew, the standard rose to 0.96 s, and nothing held the window.

**Tests.** `writes_to_far_orderers_are_not_slow_at_a_node_that_measures_only_near_peers`, `a_long_bundle_takes_no_place_in_the_window`, `the_time_that_a_full_bundle_takes_is_no_queue`.
