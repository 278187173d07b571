# Copies ran past the disk's cap

**Problem.** A node with `--max-disk 270MB` joined three that held 800 MB, and its folder reached 825. Only puts were refused for want of room. With uploads capped the
folder stayed within it, but the node closed, dropped its copy, and began again.

| option | result |
| --- | --- |
| Stop pulling once spent | The cap holds, but the copy is still made and dropped, and sweeps, fetches and drafts go on. |
| Decline in silence | The owner asks for ever, and `check` goes on expecting the range there. |
| Tell only the owner | Readers, heirs and `check` work placement out for themselves, and would disagree with it. |
| Admit only what leaves the node under 70% | The replacement of a node at 75%, with the same cap, would leave a range a copy short. |
| Refuse all growth once spent | A member that lacks one record could never be swept, so two full disks of three could not hand over. |
| **Decline what would close the node, and say Full. Give a spent node 16 MiB for all paths.** | Chosen. The same run stays at 5 MB. Owners of 0.3.0 heed it too. |

The price is that a node which declines one large range takes no small one either, for an hour or until the large one would fit. About 130 lines were added to the core.
`crates/sim/tests/room.rs` has a story for each path but drafts.
