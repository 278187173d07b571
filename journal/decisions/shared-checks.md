# Many gets, one check with a quorum

## The problem

On one network a get asked a majority. Each of those members looked the key up, and sent a report that the entry node tracked
and proved. At R = 7 that is four lookups and eight messages a get, and a saturated ring answered a quarter of what it did at R = 3.

## The roofline

A get needs one lookup, and its 530 bytes must cross one encrypted hop and the client's socket. That is about four copies, two
passes of the cipher and a few cache misses: we estimate 2 µs. A check with a quorum costs 2R short messages, but any number of gets
can share it, so at full tilt it need cost nothing.

## Options

| design | lookups a get | verdict |
| --- | --- | --- |
| Batch the reads, and keep the proof for each key | a majority | Saves encoding only. Not built. |
| Any member reads its own copy, and checks the ballot | 1 | Unsafe. A member may have missed an acknowledged write, and sequence numbers have gaps, so it can't tell. |
| The owner answers under a lease | 1 | [Rests on clocks](whom-a-get-asks.md#why-not-leases). |
| **The owner reads its own copy, and then checks** | 1 | Chosen. |

Only the owner's copy has every acknowledged write. A round of beats that begins after the read shows that no other ballot has
written. That is not yet enough, as the copy also has writes that no quorum holds, so a key's answer waits for its own writes to be
chosen. A scan's page already followed this rule. It is now `owners_copy_stands`, which the model checker explores, and
`crates/sim/tests/shared_checks.rs` has a wrong answer for each of its three clauses.

The check is an ordinary beat with a tag of its own. The claim's own rounds could not be used: each begins once the last has a quorum, so
under steady load the slower members' answers would always be stale, and they would pass for silent.

It takes two round trips, so it is used only on one network, and only for two or more gets of a range that come together. Whatever is declined
or late is read from the members.

## Runs

`ringkeep-load bench t7 --fixed --seconds 6` on 6 cores of an otherwise idle machine, three runs of each commit in turn. These
rates are past what passes T7's limit on waits, and show capacity. Every history was linearizable.

| offered a second | before (`d61f1ab`): thousands answered; µs each | after (`233c555`) |
| --- | --- | --- |
| R = 3, 300,000 | 243, 214, 205; 24, 27, 27 | 303, 241, 233; 19, 22, 22 |
| R = 7, 150,000 | 77, 64, 84; 68, 72, 60 | 151, 146, 152; 37, 35, 38 |
| R = 7, 300,000 | 65, 58, 53; 77, 81, 91 | 125, 115, 134; 43, 42, 42 |

At 100,000 a second and R = 3, on a busy machine, it saved nothing (32 µs against 30 for `720acaf`, one run each). Below saturation
the cost is in wakeups, and the second round trip adds some.

A profile at 150,000 a second then gave the ring's thread 47% of the time, the ports' 39% and syncs 13%. No function of the core had
over 1%; copying and allocation had about 3% each. So the core's encoding was left alone.
