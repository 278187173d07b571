# Leads that were tried

Five leads from 0.2.0 had neither a fix nor a place among the known issues. Each was tried on 0.3.0, on one busy machine. One is a bug.

| lead | trial | result |
| --- | --- | --- |
| Two runs on many machines were flagged as not linearizable, and put down to [clock skew](figures-under-pressure.md) and [late preloads](measuring-on-real-links.md). | Both causes were left out: one clock, `--skew-ms 0`, and a preload that had ended. 24 nodes on the emulated internet, with `rough` churn, served four generators of `contended` for 180 s. | All 80,792 operations on 10,003 keys were linearizable. That fits the explanations, but it is a smaller run, and not on many machines. |
| The protocol's thread may wait for a file system's index. | A real node on a fragmented ext4, whose device stalled | [It does](../bugs/a-read-waits-for-the-file-systems-index.md). The other half of that lead, a hung disk on a starved node, [is mended](../bugs/hung-sector-stops-other-keys.md). |
| [Four writes ended unknown](../decisions/faults-on-real-processes.md#the-late-504s) 8 s after the last fault. | The short forms of `handoff-kill-receiver` and `cut-half`, ten times each | All passed, with 560,212 requests. The likely cause, an owner that stalls, is a known issue. |
| The fault suite missed a planted bug, in which a new member answers from records that it was not sent. | A build without the clause `a-newcomer-starts-hollow` ran six scenarios. It and the plain build each served about 20,000 gets, at R = 3 and 7, while members were killed and paused beside such newcomers. | Neither gave a wrong answer, so real processes still don't show that flaw. The simulator [catches it](../../crates/sim/mutations/catches.md). |
| The judge in crates/sim/src/absence.rs [excuses too much](../bugs/seeds-that-did-not-heal.md). | Seeds 7,000,000 to 7,008,999, with no excuse at all for a lost first state, which is where blank members and late losses count | None failed, so that excuse hid nothing there. The judge is unchanged, and its record of who was away is still cumulative. |

The planted build failed `handoff-joiner-dies` in another way: a node that had restarted 4.5 s before refused 79 requests, at a load average of about 50.
That was not traced. The plain build then passed the scenario 12 times of 12.
