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

**Still open.** With all of these fixes, two imports of three among 20,000 puppets were still slow, and were not traced. So the window's fault was not the only cause of the stuck run, if it was one.
A restore among real nodes ran at 850 a second, where 0.4.1's command had 12,000 and the same file shuffled 17,000. By reading, an export's piles are dense, so a whole window goes to two or three orderers and never opens. Puppets have no uplinks, and can't show that.
An import of 64 KiB values on loopback is 42% slower than 0.4.1's, which was not traced either.

**Tests.** `values_for_strangers_fill_the_uplink_and_do_not_flood_it`, `near_orderers_do_not_make_far_ones_pass_for_a_queue`, `a_few_scans_at_a_gateway_take_no_place_in_the_window`.
