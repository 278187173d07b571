# Questions kept a starved host dead

**Found by** the test `repair_does_not_feed_on_itself_when_a_cut_heals`, when [a change to repair](../decisions/a-cut-leaves-time-for-requests.md) gave it another history. It has 1,600 simulated nodes, 100 to a core.
Two minutes after the load had ended, one host's nodes were still off the ring, which breaks promise 7. No answer was wrong. About 50 other histories of that kind had no such end, with that change or without.

**Cause.** The host's rounds took 7 s. In each its nodes were called dead, and then answered all that had waited. One of them heard 36 packets a second, with no client anywhere.

| a second | from whom |
| --- | --- |
| 9 to 20 questions of the time | A node that has heard an unlisted one asks it each second for 5 s. So each late answer brought five more. |
| 12 pings with corrections | A node that holds another dead pings it when it sends. A late answer to a ping counted as sending, and so brought the next ping. |
| 7 pings, and 5 pieces of news | Its neighbours' trials, and the host's own deaths and returns |

Neither of the first two ever ends while the host is a round behind.

**Fix,** in rings of 1,500 nodes or more. An answer to a ping brings no ping. A member asks an unlisted node the time only for 2 s after it last heard it.

To try each on the failing history, I had it begin at second 60, when the host had been stuck for half a minute.

| from second 60 | the ring was right |
| --- | --- |
| Neither | Not within the run's two minutes |
| No ping for an answer | The same. The host caught up at about second 80, and fell behind again. |
| Both | About 45 s later |

A wrong guess was that the answers were too old to count. They were within their 10 s, and came after the node's next death.

**Test.** `the_late_answer_of_a_node_that_is_held_dead_calls_forth_few_questions` checks both rules. The evidence that they end a collapse is that one history.

**Cost.** With 110 nodes to a core, twelve seeds had no collapse either way. The ring was right after 20 s with both builds. All copies were in place after 34 s on average, against 32 before, which I did not trace.
A member that loses two questions in a row to an unlisted node stops asking until it hears it again, and takes it for apart. That can refuse a write, and never begins one late.
