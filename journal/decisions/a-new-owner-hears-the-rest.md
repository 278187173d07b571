# A new owner hears the rest before it believes a former owner

## The problem

[Rule 21](../bugs/a-reverted-owner-outranks-its-own-write.md) lets a quorum of the other members outrank a former owner, which may have been put back with its memory.
We took the remaining hole for one of small rosters. It was not. A new owner decided on the *first* quorum of replies. With one other member restarted, the first five of
seven usually include the former owner, and the other four are no quorum. So at R = 7, with every member up, a put was undone in 18 of 20 simulated seeds.
The tests had missed it because the story ran on three hosts.

## Options

| rule | put undone | what it costs |
| --- | --- | --- |
| Decide on the first quorum | 18 of 20 seeds | |
| The former owner counts as hollow | 0 | **Unsafe.** A write that the owner and one other acknowledged is lost if that other has an old disk. |
| It counts as blank where it disagrees | 0 | A power cut in the middle of a put stops the range: 3 of 5 seeds at R = 3, and 2 of 5 at R = 7 with two off. |
| **Where it disagrees, wait for those who have not replied** | 0 of 24 | Up to 3 s, and the next resend, for that key, if they never reply |

The wait is by time, 3 s, and not by three resends as first tried: on one network three resends take less than the second for which a restarted member asks about its disk.
Nobody waits for seats that could not complete a quorum of the others, such as an excused one. So three hosts with one long dead wait for nothing.

## The path that finds a seal

An owner that finds a seal reads exactly those who promised, so there the choice is made when promises are counted. The same wait now applies: if a seal is shown and a former owner
is among the promisers, the rest get 3 s to make it needless. Without that clause the staged story fails on its first seed. It costs no time when the members answer.

## The model

Both waits only pick among quorums that were already allowed, so they add no execution. Two scenarios are new:

| scenario | states | shows |
| --- | --- | --- |
| `restart-and-old-disk` | 109,115 | That the former owner must count when it is needed. All seven older quick scenarios with an old disk passed the unsafe rule. |
| `reverted-owner-and-restart`, five seats, all answering in time | 2,981,200 | That the waits are enough |

## What is left, and how it could go

Among three seats, or when two of seven stay silent, the others are no quorum. The earlier entry argues that no rule on the stored state can tell a forked owner from a true write that
an old disk lost. That holds only for what was stored. If a record names the writes that led to it, the two stories differ: the true write's record names the put that the others hold,
and the fork's doesn't. [Such records have since mended it](a-state-replaces-only-its-ancestors.md).

Holding a failed condition back from the owner's own disk, as routine sweeps are, was weighed. It leaves conditions that succeed, so it would be a second mechanism beside that one.

The core gained 45 lines.
