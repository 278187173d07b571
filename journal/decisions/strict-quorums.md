# The strict quorum rule, and members that are long dead

## What was wrong

Release 0.2.0 had a third kind of quorum: everyone has answered, and the blank members are a minority. It let a range heal by itself
after a power cut that damaged three disks of seven. It also lost writes in two ways, both shown on real processes.

| story | result in 0.2.0 |
| --- | --- |
| Two of three acknowledge a write. One comes back empty, and the other on an older disk. | 40 of 40 writes undone, at R = 3 and R = 7 |
| A roster ends. One former member is wiped and heals, which erases its fences. Much later another returns from a backup, with a third that was off. | The wiped node's "blank" completes the old roster's quorum. Deleted keys return, and once it overwrote 43 of 200 live writes while `check` passed. |

The first was known, and [stated as a limit](blank-disks-and-two-runs.md). The second showed that the limit was wider than it read: the blank disk and the old
one need not be in the live roster, nor be bad at one time.

## The rule

To the survivors, the losing story and the harmless power cut look the same. So the choice is between an operator's time and a wrong answer.

| option | verdict |
| --- | --- |
| Keep the third quorum only where every intact member has restarted (`679dce6`) | Loses the same writes once the laggard restarts too. |
| Refuse whenever the intact members are a bare majority and one has restarted | Safe, but it stops four seats with three intact for nothing: any two majorities of an even roster share two members. |
| **Two quorums share a fresh member, or two intact ones** | Chosen. It is one inequality, `intact + majority >= voters + 2`, and it is what made excusing cheap. |

Rosters of one or two keep "everyone, and one of them intact". They could survive no old disk without waiting for an operator after every wipe.

**What it costs.** Nine scripted stories no longer healed alone. Eight now assert a refusal and then a recovery that loses nothing. The ninth, and one that came
later, are about an owner's memory of a blank vote, and moved to five replicas, where the member concerned still decides the quorum.

## A member that is long dead

Among three hosts nobody can take a dead member's seat. The other two are then a bare majority for good, and the first reboot stopped the range.

| option | verdict |
| --- | --- |
| Shrink the roster to two | Breaks "three copies stay three" for `check` and for 0.2.0, which would also refuse writes. A roster of two forgives a blank disk, so an old one beside it would lose writes. |
| A field in the roster that names a seat with no vote | 0.2.0 drops unknown fields when it passes a roster on. One epoch would have two quorum rules. |
| Keep the dead member's vote as well, in case it was only cut off | Unsafe. If B and C can write while A is away, then A and an old disk of B are no quorum, and they look just like A and a rebooted B. |
| **Seat it under a boot that no run has** | Chosen. Every release already treats such a seat as blank, and keeps it when it passes the roster on. No feature bit is needed. |

With one seat excused, the voters of an odd roster are even in number, so any intact majority is a quorum. One excused seat is therefore enough at any size,
and an even roster needs none. Readers know a roster only by its size, so each vote says whether a seat is excused. A 0.2.0 node skips that, and only waits longer.

The third row is a real price. A member that is cut off for over 20 s, and comes back just as another goes, no longer makes a quorum with the one that is left.
That is why the wait is 20 s and not the 6 s after which a member is replaced. A returning member gets its vote back as soon as it answers a beat, before it is swept.

A recovery by two of three used to leave a roster of two, which serves nothing until a third host joins. It now keeps the third seat, excused.

## Giving old disks away

A node forgot how far a fellow's disk had come a second after they stopped sharing a roster, which for a node that is down means after 6 s. It now keeps the last 512,
in a row of their own that is written only when one is added. A count needs no clock, and lasts until all its fellows have been replaced many times over.
A node also ignored such word from anyone that its old disk didn't know as a fellow.

That mend hid the other. With it, the story of the ended roster passed under the old rule too, as the wiped node had met the restored one again and gave it away.
Taking the clause out showed that, and the story now keeps them apart.

An old disk that has long been healed could still adopt an ended roster as intact, if it had gone back across that roster's whole life with no fellow noticing.
That was left at first as too unlikely, until [a story](../figures/trying-to-lose-a-write.md) brought a deleted key back with it. A node now forgets its earlier boots ten minutes
after it starts, once it is seated again everywhere. The wait keeps a newcomer's vote after a power cut.

## What the checkers found

| scenario | states | with the old rule, or the clause out |
| --- | --- | --- |
| `old-beside-blank` | 1.4 million | fails after 72,000 |
| `ended-roster` | 6.2 million | fails after 2.0 million |
| `dropped-old-and-blank` | 14.4 million | |
| `four-with-old-and-blank` | 22.5 million | |
| `excused-and-old-disk` | 2.2 million | fails after 700, if the excused seat votes |
| `excused-old-and-blank`, `excused-and-restart`, `excused-and-back` | 3.1, 3.0 and 5.8 million | |

A dropped copy, a wipe, an old disk and a rival owner in every order did not finish in minutes, so in most of these the bid comes last. The first try at `ended-roster`
had one put, and could never have failed: blank members report nothing to readers, so a revived roster shows only by taking a second write.

Seeds may now put an old disk beside any number of blank or lost ones, and a blackout takes a backup just before its writes. Of 8,000 seeds, 1,404 reached an old disk
in a bare majority, and 349 an excused seat. With the old rule put back, 2 of 1,500 seeds give a wrong answer, and 189 need an operator; under the new one, about 400 do.
The stricter rule also exposed a vote that had been lost unseen: an owner seated itself under a boot that its stalled disk had not
recorded, so a plain crash left it blank. It now waits for that batch.

## Telling the operator

A range can now wait while every member answers, so `waiting_for` alone named nobody. Each copy reports who is blank, who has restarted, and whether those hold every write.
`recover --intact` takes only the ranges where they do, so it can be run while other nodes are still starting.

At first any seal counted as a risk, since its roster might have gone on. On real processes that left out one range of three: an owner that hasn't yet heard of a restart
proposes a seal that is never chosen. A seal now counts only if its roster has a majority without the intact members that are known not to have adopted it.
