# A fork, a withdrawn seal and a rival: safe

The model's `heard-fork-withdrawn-seal-and-rival` [never ended](cases-and-upgrades-of-0.5.0.md#the-models-long-scenarios). It has an orderer that is put back between a seal's quorum and its withdrawal, and a second bid.
I split it twice. At first no part ended. [They since have](#the-four-parts-run-to-their-ends). The runs were of the optimized dev build, on a machine with several times more work than cores.

| split | run | result |
| --- | --- | --- |
| By whether the orderer is sealing as it is saved, and whether its sequence numbers then leap | The two parts in which it is sealing | Stopped after 24 processor-minutes each, at 315 MB |
| By the first of those, and with only one put, before the orderer goes back or after | All four parts | Stopped after over 7 processor-minutes each, at about 120 MB. It is not kept. |

I had taken memory for the obstacle, and it is time. The first split is kept, as `rival-of-a-fork-*`, so that its parts can run side by side. It leaves out a disk that is restored with a restart, which `withdrawn-seal-and-old-disk` has with one bid.

Each state holds the snapshot as well as the world, so the two multiply. To fix the moment of the snapshot exactly, one for each part, is the next thing to try.

An independent test staged such an orderer six times on real processes, and got no stale answer. Three of those then refused gets beside a restarted member, so their keys were not read back.

## The four parts, run to their ends

Nothing was changed but the patience. Each ran on one thread of the optimized dev build, in under 0.7 GB. **All four are safe,** and each has an execution that uses up every bound.

| `rival-of-a-fork-` | states | processor-minutes |
| --- | --- | --- |
| `in-mid-seal` | 25,999,042 | 21 |
| `in-mid-seal-that-runs-on` | 25,999,042 | 21 |
| `beside-a-withdrawn-seal` | 29,202,186 | 23 |
| `beside-a-withdrawn-seal-that-runs-on` | 36,839,917 | 30 |

The first two are of one size, presumably because an orderer that is sealing proposes nothing more under that ballot, so its sequence numbers don't matter.
