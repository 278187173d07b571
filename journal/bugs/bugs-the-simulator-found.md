# Bugs that the simulator found

One gave a wrong answer. The rest cost time, failed a request, or left a range waiting for an operator.

A seed's story changes with any change to the code, so a seed that stops failing proves nothing. Each failure was
therefore read from its trace with the binary that produced it, and retold as a script in `crates/sim/tests/`.
Each script in `long_shots/` was run on the code from before its fix, and failed there. The seed numbers below no
longer replay.

## The wrong answer

**A recovery started a span empty although two members survived** (seed 9467, fixed in `d1272c9`). Newcomers had divided
the stuck span among themselves, and its holders announced it to one random successor a second. The recovery asked a
successor that had not been told. Holders now tell every node whose range the span reaches.

## Leaving

This was the commonest kind, and it took eight fixes. In each case a node left while a roster still named it. That is
harmless until another member restarts, and then a roster of three has no quorum. A seal can't be taken back, and a node
can't list the seats that it doesn't know of, so each fix makes it wait for one more kind of evidence.

| seed | what happened | fix |
| --- | --- | --- |
| 10080 | Seats reached a node that was already going. It stopped at its deadline with them in hand. | A leave has no deadline while the node holds anything. |
| 18822 | A node agreed to take a seat and left. The seal that named it was chosen after it had gone. | An invitation holds a leave for 20 s, or until that owner installs a roster. Members remind the newcomers in a stuck seal every second. |
| 110968, 28193 | A node restarted with no seats on its disk, at a new address, and left before its rosters had found it. | A run that has never had a seat stays on the ring for 20 s. |
| 87389 | A wiped node met one of its rosters, and took it for all of them. Another was behind a cut. | So does one that began empty and has heard of an earlier run. |
| 47063 | A founder restored from its first day counted that day's roster as a seat. | Dropping that roster makes it a run that began empty. |
| 69687 | A node moved and went off the ring. Being off it, it was sought at the old address in its seat. | Probes and reminders go to the last address known, on the ring or not. |
| 31832 | A node got a seat after going off the ring, and moved. Off the ring it could not spread its address. | A seat brings it back on the ring. |
| 64186 | Reminders held a node back for ever, but off the ring. The reminders themselves caused this one. | It waits on the ring. |

Two first guesses were too weak: 10 s counted from the start of the process, and ending the wait at the first seat.

Each of these waits had a time limit, so a long enough cut beat them all (seed 493158). [Leaving](../decisions/leaving.md) tells how
asking replaced waiting.

## Ranges that never settled

- **Three pieces chased each other** (seed 14479). Two pieces of a range merge by being sealed into one roster. The
  middle one of three came to rest first, and was sealed onward with its other neighbour before it had joined its
  partner. The range had reached epoch 96 when the run ended. A piece now finishes one merge before it starts another.
- **A forgotten holder was never told** (seed 20348). Its fellow members had all dropped the range, and the ring
  successor, which knew the new roster from announcements, answered only from its own disk. It now answers from both.
- **A short roster could not grow** (`450df91`). With R = 7, three members and one of them dead, adding a newcomer was
  tried first and was never safe. Replacing now comes first.
- **A lone node split and merged its claim for ever** (`685196f`). Its one range crosses zero, so it is two spans, and
  they also abut at the node's own ID. They are no longer merged there.
- **Salvaged records stayed for ever** (seed 1365172). A node clears them away 30 s after it starts, if it has a seat by then.
  This one's first seat took 41 s, and it never looked again.

## Failed requests

- **A write went to an old address for its whole deadline** (seed 6972). The owner had moved, and restarted with a lower
  incarnation than its seat had, so the seat looked like the newer record. A node now rises above the runs that its rosters
  name, and a write follows the address that its owner answers from.
- **A write went to a node that had left** (seed 9732). A report that was seconds late named the old owner, and a record
  met in passing made it look alive. Only the table and the neighbour lists, which hear of deaths, now vouch for a node.
- **The same, three more ways.** A node that had been held dead trusted a table that had missed the departure (seed
  422436); its table now vouches for nobody for 20 s. A node that was about to stop had just been heard (447455); its last
  packets now all say that it has left. And a write circled between a former owner and that owner's stale route
  (419883), losing its lookup at each new attempt; a lookup now outlasts attempts, and a node doesn't pass on a route that
  seats it where it holds nothing.
- **And once more** (seed 9885): the departed owner's own delayed report, meant for the entry node's earlier run, gave both
  the route and a sign of life. A report that no request awaits now teaches no route.
- **A write went to a copy that had stopped** (seed 10931). Both copies had reached one incarnation, and the survivor, on a slowed
  clock, was late to rise above it. A record no longer vouches for a run when another was heard within 20 s. Nor is a run trusted in
  the second after it follows another, since one late packet makes a dead run the one heard last (seed 1340541).
- **An owner wrote under a roster that its copy had replaced** (seed 58137). What the copy sent to that seat went to
  itself. Any packet from a copy now makes the owner confirm its claims before it writes.
- **A stale route kept itself alive** (`a78f2b0`). A node repeated it to itself, and so never looked the key up. Only
  routes that a holder has announced are passed on.
- **A lookup's result was lost** (`aae472e`) when the write that wanted it changed its serial. The write then
  looked again, which was only half a cure: see seed 419883 above.
- **A stopped node looked ready for an instant** (`7ba1cc2`), and took a request that it could not finish.
- **A scan's page was neither sent nor refused** (seed 8400761524 at `1ffa8c0`). A page waits for a heartbeat under the ballot
  that it was read under. When a new roster came first, nothing could release it, and for 2 s it made the owner ignore the scan's
  copies as repeats. Frequent retries had hidden that; once they thinned out (`f87c207`), a run of leaves used up the deadline.
  A claim that is replaced now refuses the pages that its successors can't confirm, and the refusal names the new roster.

## Copies of a node

- **Both copies stopped** (seed 20201). The original ruled that the copy must stop, restarted, and as the younger run
  stopped itself. Then its delayed ruling arrived. Heeding only the run heard last was not enough, as its challenges are
  delayed too. A node now doesn't stop for one run within 20 s of first meeting another.

## Recoveries that missed their deadline

- **Parts were recovered one after another** (seed 61026). A part that nobody holds takes a 4 s search, so three missed
  the 10 s deadline. They now go on side by side. A shorter search would also have done it, but that search is what
  stands between an operator and the wrong answer above.
- **Each sound part cost a retry.** The script for the wrong answer found this one: the recovered range split into 24
  parts, and confirming them took 400 ms each. New candidates are now asked at once.
- **A dead member answered the roll call** (seed 101392), with a packet that had been delayed since before its death. The
  recovery then waited for its promise. A roll call now has its own tag.

## Storms

- **Duplicate replies each brought on another request for the record** (`9e7d651`). A get now changes its source at most
  twice in a round.
- **Table news went round in circles** (`e6017dd`) over detours, among nodes that had no table yet.
- **An owner flipped between two runs of a member** (seed 29355), with a round of beats for each flip: 300,000 events in
  under half a second. The old run's record still outranked the new one's, and the member's answers came after the
  quorum's. The run that answers now wins until it is overdue, and such rounds are 50 ms apart.
- **An owner and a newcomer that lacked its roster traded beats and refusals** (seed 3000105), doubling on every detour. The
  owner answered each refusal with the roster and another beat, so it was enough for rosters to be lost while beats passed.
  Even loss never does that, and 170,000 fresh seeds had passed. The `snare` fault, which holds back one kind of message, found
  it seven times in its first 4,000. One of those runs took 129 GB, since the check for floods counted packets and not messages.

## Where the simulator was wrong

No check was loosened. In four cases its operator did too little, and in one it misread a stop.

| seed | verdict | cause |
| --- | --- | --- |
| 9949 | wrong neighbours | The common seed was a copied node, which stopped a millisecond later. |
| 32077 | not on a rightful holder | A stalled disk hid that a node was full, so it was never reopened. |
| 87658 | a node is not ready | A disaster's only survivor was leaving, and newcomers were given a dead seed instead. |
| 1321788 | not on a rightful holder | Slow survivors of a disaster installed a roster with no quorum just after the operator's only look. It now looks twice. |
| 23075 | a node stopped for no reason | An audit read the damaged disk just before the damage was lifted. |

## Campaigns

| commit | seeds | failed |
| --- | --- | --- |
| `12df5f3` | 15,000 | 4 |
| `1c71855` | 100,000 | 6 |
| `3cae250` | 100,000 | 2 |
| `7e6ea19` | 100,000 | 3 |
| `c5492a7` | 100,000 | 1 |
| `6c6ebf4` | 100,000 | 1 |
| `8dafa42` | 100,000 | 0 |
| `55b3df3` | 100,000 | 0 |
| `556b8cd` | 100,000 | 0 |
| `45004f9` | 100,000 | 0 |
| `90deafe` to `8c65b4d`, fresh seeds | 200,000 | 0 |
| `5c60869` to `9445b32`, fresh seeds | 170,000 | 5 |

None of these failures was a wrong answer or a lost write.

## The last two

- **Seed 89424 at `c5492a7`**: a write ended in doubt 3 s after faults stopped. Its owner had moved and restarted. The members
  still held an earlier run's record with a higher incarnation, probed the old address, and unseated it. The run that was
  heard last now wins. Its script, written later, failed on the fixed code too: the fix had reached one of three places that
  compare a seat with a record. All three now agree, and a run whose record is displaced is told at once, so that it rises above it.
- **Seed 8401 at `6c6ebf4`**: a founder restored from its first day was told to leave while it could reach nobody. It waited
  its 20 s for forgotten rosters, heard of none, and left two of them without a quorum. Time alone no longer counts. The first
  fix applied that to every node, and nine of about 55,000 seeds then failed: a newcomer that never joined could never leave. It now
  takes some sign of an earlier run.

## Still open

- **Seed 80898 at `a0ab5dc`**: a node that moved twice while leaving stopped while two rosters named it. The seed passes at
  `c5492a7`, whose fix is for a case like it, but its cause was not traced to the end.
