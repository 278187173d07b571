# Leads that were not followed

These were seen once in 0.2.0, or only read in its code. An audit of the journal found no record that they were tried for 0.3.0. None has been shown to be a bug on demand, so none is among the README's known issues.

| lead | what is known |
| --- | --- |
| Two runs on many machines were flagged as not linearizable. | They were put down to [clock skew](figures-under-pressure.md) and [late preloads](measuring-on-real-links.md), and no later run on many machines is recorded. |
| The protocol's thread may wait for a file system's index. | [By reading](storage-engine.md). The other half, a hung disk on a starved node, [is mended](hung-sector-stops-other-keys.md). |
| Writes ended unknown 8 s after the last fault. | [Four did](faults-on-real-processes.md#the-late-504s), probably at an owner that stalled, which is a known issue. No trace was kept. |
| The fault suite missed a planted bug, in which a new member answers from records that it was not sent. | No later trial is recorded. |
| The judge in crates/sim/src/absence.rs [excuses too much](seeds-that-did-not-heal.md). | A snare now excuses only the nodes that it touches. Members that were ever blank, and disks that are lost long after a handoff, are excused as before. |
| `ringkeep-sim matrix` fails some runs on unequal lines. | No later run is recorded. The popular key on slow lines is a known issue. |
| A node's cap of 256 copy jobs, and an owner's of 48 MiB, may hold up its other ranges. | Only read. |
| Over 32 gateways on one node of a large ring; joins beside a list of notices that is near its bound; the bounds on what outsiders can make a node hold | No run is recorded. |
| A second Enter as one signs in to the status page starts a second loop of refreshes. Its two figures for a nearly full disk disagree, and its check doesn't say what to do. | The page's code for these has not changed. |
