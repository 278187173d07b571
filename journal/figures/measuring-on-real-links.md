# Measuring on real links

**Problem.** The emulator delays and drops datagrams, and charges a stream one round trip for a lost segment. It has no congestion
window. So it gave 62 s for a copy that took about 400 s between real machines, and no benchmark here could have shown that.

## Options

| option | verdict |
| --- | --- |
| Add a congestion window to the emulator | Not built. It would be one more model to trust, and of a transport that was about to be replaced. |
| `tc netem` between namespaces | Not built. It needs kernel modules that containers often lack, and a qdisc for every pair of regions. |
| Carry IP packets between namespaces through TUN devices | **Chosen.** The kernel's own TCP and UDP meet the delay, loss and queues, and any build of the program runs unchanged. |
| One driver for many machines, through a relay to each node's client ports | Built (`5b4fcca`), never used, and removed (`7bff222`). The driver needs a machine that the conditions spare, and the relay got round the node's guard on who may write. A generator on each machine needs neither. |

The route selects CUBIC, because BBR, the test host's default, hides the slow copies. The preload runs with the delays but without loss or
caps: with no delays, nodes would learn positions that later turn out false, and move their ranges during the measurement.

## Does it agree?

`720acaf` on 16 nodes, in two runs of each, against 48 separate machines:

| | one machine | 48 machines | emulator |
| --- | --- | --- | --- |
| Handoff of 100,000 keys | 467 and 518 s | about 400 s | 62 s |
| 1 MiB puts that fail | 13 of 20, twice | 54% | |
| Crash to all copies | 246 s for 85 MB, 339 s for 125 MB | over 530 s, with four times the keys | 70 s |
| p99 of small writes, at rest | 380 and 381 ms | 400 to 700, by phase | 383 |

## Comparing with other stores

One generator and one search drive etcd, Valkey and Ringkeep, and every answer is checked. The first driver made Valkey fail 5% of its
requests from 140,000 a second up, which would have flattered us. A replica answers the question about its syncs before it syncs, and then
says nothing for up to a second. Once every connection was waiting, nobody asked again. The driver now waits 2 ms and repeats the question,
and no request fails.

## 48 machines

[The figures](figures-before-0.4.0.md#real-links-on-48-machines) are of `8a24d78`. The ring formed and learned its positions under the delays, and was preloaded before loss and caps began. That took eight minutes on one core a node.

**A mistake in the run.** The timetable was fixed before the preload had ended. Nine preloads ran on under the caps, one of them for 260 s, so the calm phase was thrown away and the long puts were not alone. The check found 43 keys that were not linearizable. In 39, a get
found nothing before that key's preloader had ended. In 4, a delete came before it, and the preload then made the key. Wait for every preload.

| miss | floor | where the time goes |
| --- | --- | --- |
| Gets 160 / 298, writes 216 / 390 | 133 / 251, 180 / 345 | Likely placement. Fitted heights of 16 to 25 ms left the points of eu-west and us-east 65 apart, inside the zone of 70. The two shared three seats, which us-east won, so each of 12 nodes in eu-west held 1 to 3 ranges and those in Asia up to 16. 0.2.0 gave 161 / 298 and 216 / 358. |
| Puts of 1 MiB | 1.2 s | A node with 16 seats carries a third of all values. And [passes sent values a second time](../decisions/long-values.md#a-pass-overtakes-a-long-value). |
| A handoff at 50 Mbit/s, 35 s | 10 s alone; 22 s for all 263 MB from 12 senders | The leaver's range of 112 MB shared its senders. Alone, on one machine, 100,000 keys took 8 and 10 s, in rings that were not at rest. |
| A crash at 10 Mbit/s, 198 s | 140 s | One newcomer got four of the seven ranges, 175 MB, at 7.3 Mbit/s. The target's floor of 25 s takes downlinks to be faster. |
| A shutdown's 11.7 MB | 0.5 MB | From 15 to 35 s after it, a node pulled from five members of one of its ranges and then stopped. The sixth may have seemed absent too. That was not traced. |

A member with a bad line was not measured on these machines.
