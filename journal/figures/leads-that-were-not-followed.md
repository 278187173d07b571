# Leads that were not followed

These were seen by chance, or only read in the code: the last four in 0.3.0, and the others in 0.2.0. None has been shown to be a bug on demand, so none is among the README's known issues.

Five more were [tried at the end](leads-that-were-tried.md).

| lead | what is known |
| --- | --- |
| `ringkeep-sim matrix` fails some runs on unequal lines. | No later run is recorded. The popular key on slow lines is a known issue. |
| A node's cap of 256 copy jobs, and an owner's of 48 MiB, may hold up its other ranges. | Only read. |
| Over 32 gateways on one node of a large ring; joins beside a list of notices that is near its bound; the bounds on what outsiders can make a node hold | No run is recorded. |
| A second Enter as one signs in to the status page starts a second loop of refreshes. Its two figures for a nearly full disk disagree, and its check doesn't say what to do. | The page's code for these has not changed. |
| `revoke` listed nodes that never existed, in a ring with joiners of 0.2.0. `invite` with a retired key exits 0. `leave` on a node that is shut out says to add hosts. | Seen once each by independent tests of the commands. |
| At R = 7, beside leaves, a few puts ended unknown after 1.5 s though their owner lived. | Three of 65 recorded runs on a crowded machine. A script aimed at it showed none. It may be [a slow owner](../bugs/a-slow-owner-drops-a-long-write.md). |
| `authority retire` waits 5 s for notices to spread, and took 3.1 s among 30 nodes on lossy lines. | A much larger ring may always need `--now`. |
