# Leaving

All figures are simulated.

## The problem

A seal can't be taken back, and a node can't list the seats that it doesn't know of: its disk may be old or empty, or the
seal may have been chosen behind a cut. If it leaves anyway and another member restarts, a roster of three has no quorum,
and needs `ringkeep recover`. [Nine fixes](../bugs/bugs-the-simulator-found.md#leaving) each made a leaver wait up to 20 s to be
found. Seeds hardly reach past that, since their cuts last 25 s at most: 5,000 seeds of only leaves, joins, cuts and lost disks
all passed. Two scripts with cuts of a minute or two lost a range at the first try.

## Options

| option | verdict |
| --- | --- |
| Wait longer | Any limit has a longer cut, and every restarted node pays it. |
| Wait for the inviter's word | It may be dead, and a wiped node has no inviter to wait for. |
| Ask every range of the ring | At 20,000 nodes some range is always in trouble, so no leave would end. |
| Ask the ranges that could have chosen this node | Chosen. |

On the leaver's side of a cut, a hidden roster shows as IDs that no quorum answers for. That side's ring is also a subset of
the true one, so walking back R + 1 hosts on it covers more than the true ring would need. A plain read is enough to ask with,
since sealed members report no state, so nodes of the first release answer it too.

## What it cost and saved

The timer for forgotten rosters went, with its three flags and the two rules that stopped clocks during a cut. Every earlier
script for leaving passes without them. On the same 5,000 seeds, none failed, the mean time to heal fell from 3.6 s to 3.4 s, and
packets rose by 1.4%.

An offer of a seat at first still held a leave for 20 s. With the walk on top, and a clock that a starved processor had slowed,
two leaves took over 30 s (seeds 1222317 and 1232227). The wait is now 10 s, just over the 8 s after which members replace a silent owner,
and the walk skips its lookups where the peer table can say whom to ask.

The price is that a range which is lost for good holds back the leaves of the next few nodes until it is recovered. From where
they stand, it looks the same as a cut.

**Wrong guess:** a node with an empty disk that reached no peer was still let go after 20 s, since it might be a newcomer with
a dead seed. It might as well be a wiped member that has moved, and one of 25,000 seeds that were heavy in leaves lost five ranges that way
(5007937). Such a node now refuses to leave, and says why. A newcomer can simply be stopped.

## What remains

A roster behind a cut is missed if so many nodes have joined meanwhile that R + 1 hosts now lie between it and the leaver.
