# Leads that were not followed

These were seen once in 0.2.0, or only read in its code. An audit of the journal found no record that they were tried for 0.3.0. None has been shown to be a bug on demand, so none is among the README's known issues.

Five more were [tried at the end](leads-that-were-tried.md).

| lead | what is known |
| --- | --- |
| `ringkeep-sim matrix` fails some runs on unequal lines. | No later run is recorded. The popular key on slow lines is a known issue. |
| A node's cap of 256 copy jobs, and an owner's of 48 MiB, may hold up its other ranges. | Only read. |
| Over 32 gateways on one node of a large ring; joins beside a list of notices that is near its bound; the bounds on what outsiders can make a node hold | No run is recorded. |
| A second Enter as one signs in to the status page starts a second loop of refreshes. Its two figures for a nearly full disk disagree, and its check doesn't say what to do. | The page's code for these has not changed. |
