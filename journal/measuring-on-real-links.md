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
