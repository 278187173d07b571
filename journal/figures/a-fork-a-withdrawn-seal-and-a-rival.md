# A fork, a withdrawn seal and a rival: still unchecked

The model's `heard-fork-withdrawn-seal-and-rival` [never ended](cases-and-upgrades-of-0.5.0.md#the-models-long-scenarios). It has an orderer that is put back between a seal's quorum and its withdrawal, and a second bid.
I split it twice. **No part ended, and none found a counterexample.** The runs were of the optimized dev build, on a machine with several times more work than cores.

| split | run | result |
| --- | --- | --- |
| By whether the orderer is sealing as it is saved, and whether its sequence numbers then leap | The two parts in which it is sealing | Stopped after 24 processor-minutes each, at 315 MB |
| By the first of those, and with only one put, before the orderer goes back or after | All four parts | Stopped after over 7 processor-minutes each, at about 120 MB. It is not kept. |

I had taken memory for the obstacle, and it is time. The first split is kept, as `rival-of-a-fork-*`, so that its parts can run side by side. It leaves out a disk that is restored with a restart, which `withdrawn-seal-and-old-disk` has with one bid.

Each state holds the snapshot as well as the world, so the two multiply. To fix the moment of the snapshot exactly, one for each part, is the next thing to try.

An independent test staged such an orderer six times on real processes, and got no stale answer. Three of those then refused gets beside a restarted member, so their keys were not read back.
