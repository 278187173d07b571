# Silence clears no node that has lost time

**Problem.** A node that was put back with its memory served old values and lost acknowledged puts, though a member that had them was in reach.
It was first taken for a fault of batches. An independent test on real processes, with a tracing build, showed ordinary quorum reads.

**Cause.** The node's datagram counters go back too, and a peer drops each used one as a replay. So the node is mute to just the peers that know what it forgot.
A laggard's postmark opened its inquiry, the questions were dropped, and after 1 s silence cleared it. With the replay window off, 8 runs of 8 passed.
The simulator had no such window, and the model had the owner always answer. Snapshots of 2 to 5 s showed it. At 10 s or 32 s a pulse accused the node first (0 of 28).

**Choice.** It is enough that the node has lost time. Only most fellows' steady clocks clear it, and no peer may be heard without answering (`rules/lost_time.rs`).
The price is that a freeze of 0.5 s counts as a restart, where it took 2 s.

| option | result |
| --- | --- |
| Any one fellow's steady clock clears it, and with no answer it asks for ever | It mended the first case in 40 runs of 40. But two nodes that are put back together clear each other, which the model shows. By reading, a fellow whose clock it never knew passed for agreeing, and a lone survivor would never take a recovery's call. |
| Ask the fellows' ring clocks, which needs no history | 6 of 300 seeds ended runs for no loss, as timelines merged. Worse, when a cut heals the fellows step their clocks before they answer, so a whole side restarted. |
| A majority in every roster, and nothing else | After a long cut, outdated rosters are mostly of clocks that have drifted, and their other members restarted. Most of all its fellows will now do too. |
| Count a restarted fellow as a voucher | It may have taken its time from the reverted node. The model loses a put. |
| Count restarted fellows against the node | 8 of 1,000 seeds restarted the one survivor of a power cut. It is cleared now if too few seats are fresh for a quorum, since rule 1 then pays for it. 3 of 1,000 are left, of young runs that know too few clocks. That is a known issue, and the simulator excuses it only for 10 s after two timelines were told or a node was put back. |
| Exempt gateways | One that is put back with a member would ask with the old time, and count that member's reports. |
| End a gateway's run at once | Writes that a frozen gateway held ended unknown, where they had been refused. It now asks for all three rounds. |
| Vote blank after a loss | A freeze looks the same, so a frozen quorum would lose its range. |
| Answers from a quorum's stamps | The wrong gets were such answers. |

**Two members together** count as two old disks once they have restarted, which is past rule 1. A member that remembers them makes them blank, as a new run's counters are new.
With every such member out of reach, they and the laggards are believed. Where the two are a quorum, only the third's packets can give them away.

**A new node** told its wall clock's time until it had the ring's, which hid a loss if that clock was behind. It now refuses every read until its first poll has ended.
So does the run that follows a lost one, since it begins with the lagging time.

**Other rules that take silence for consent.**

| rule | verdict |
| --- | --- |
| A restarted member votes after 1 s with no answer | Its counters are new, and rule 1 pays for one old disk. |
| After a leap of the wall clock | It needs a voucher. Two may vouch for each other, but their ring clocks still lag, so the next postmark catches them. |
| One accuser is outvoted by other answers | The same. |
| A challenge | With no answer the writes are dropped. |
| An owner's audit for a page or a batch | Only answers count. |
| A node with no fellows heeded no postmark | It may have forgotten that it was seated. It now asks its successors. |
| An only copy | It is believed, as the limits say. |

**Deleted.** The node's own vote numbers, the audits in an inquiry, and the rule on forgetful witnesses. Nodes of 0.4.1 rest on hearing their numbers again, so those are still repeated to them.
Batches stay in postmarks, since they give old disks away, and a new run after a loss is one.

**Wrong guess.** A story that ran out of memory looked like a loop in the inquiry. It was the linearizability checker, on 151 unknown puts of one key.

**Tests.** `tests/test_snapshots.py` puts real processes back with their clocks and their memfd's position, so no detector of the node's own can tell.
Release 0.4.1 failed 6 of its 10 cases in one run. 1,000 seeds of cuts and reverts with both clocks put back and no quarantine all passed, and plain seeds now draw such reverts.
`reverted_members.rs` has the stories, and `crates/model/src/postmarks.rs` the model.
