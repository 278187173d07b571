# Seeds that fail in 0.5.0

> Superseded in part by [Seeds that fail in 0.5.1](seeds-that-fail-in-0.5.1.md).

Seeds 50,001,000 to 50,021,000 ran with debug assertions, on the core as it was mended: 1,200 at 7c793066, 4,700 on the way from there to eb2b13ca, 9,900 at eb2b13ca, 3,600 at 87960099 and 600 at 20fb1b70. Each replays only on its own core.
Of those 20,000, one lost a write, one gave a wrong answer, and 33 missed a promise of service, or one in 600.

Besides, 2,400 from 51,000,000 ran with the four twists, and 1,200 from 52,000,000 with rare requests and few faults but altered disks and memory.
After the last mend below, 1,275 from 53,000,000 all passed. That is too few to show a fault as rare as those two.

## Losses and wrong answers

All are mended, each with a test that fails without its mend.

| seed | fault | mend |
| --- | --- | --- |
| 50018735 | An intact recovery put an acknowledged delete in doubt, and undid it when told to keep the key. | [A later state refutes nothing](../decisions/a-recovery-doubts-a-discredited-disk.md#a-later-state-refutes-nothing) |
| 50001198 | A write was applied twice, after one disk's notes had been edited. | [No unswept row's notes are remembered](../bugs/edited-notes-outlived-their-row.md) |
| 51000083 and 51000109, `--twist liar` | A liar hid a put beside a laggard. | [Only a later stamp seconds an absence](../decisions/one-members-answer-proves-nothing.md#what-failed) |
| 51000179, `--twist few-copies` | A follower was told that it had every change. The mend of the feed's waiting pages had brought that in. | [No page stays behind an emptied reply](../bugs/edited-notes-outlived-their-row.md#the-feeds-waiting-pages) |

Three more seeds failed the codec's check, as a parcel's cover kept a flag that is not encoded. In 50017818 a status overflowed on an altered index, which panics only with debug assertions.
Neither did harm, and both are mended. The overflow has no test but that seed.

## Open

None of these gave a wrong answer. Those in brackets had a twist.

| seeds | failure | cause |
| --- | --- | --- |
| 50001526, 50001858, 50008992, 50010243, 50014442, 50014599, 50018833, 50019711, 50020677 | A request failed after a crush, with hidden nodes | Put with [the crush behind relays](../bugs/a-crush-behind-relays.md) by their plans, and not traced |
| 50009804, 50009931, 50015683 | The same with nobody hidden | Not traced |
| 50004596, 50008294, 50010846, 50018909, 50019974, (52000607) | A ring never formed. | [Below](#a-ring-that-never-forms) |
| 50007626, 50009115, (51000336) | A sound node began a new run, as if it had lost time. | Two had just been on lines of a few kbit/s. Not traced further |
| 50008951, 50014643, 50016059, 50017248, 50019627, (52000423) | A request failed among storms of joins and leaves, with no other fault. | Not traced |
| 50007017 | A swap of a long value ended unknown among joins and leaves. | Its orderer bid again with the swap in hand, and no member had the old value. |
| 50009837 | A leave never ended. | After a power cut, one of three members was blank on a sound disk, as in `a_newcomer_forgets_the_run`. |
| 50010678 | A healed ring refused a request, in a run with a recovery. | Not traced |
| 50018280, 50019313 | A healed ring refused a write as overdue, after bad lines and a blackout. | Not traced |
| 50020671, 50020812 | A range was not in its place in time. | Not traced |
| 50015031 | A node had a wrong neighbour, with hidden nodes. | Not traced |
| 50014005 | One span lagged for a follower for over 20 s, and was named so. | Several followers shared a far range, and this one led a poll every 2.6 s. By reading, `Follower::wanted` then always finds another part that is due for its refresh, and those go before a part that is unread. |

## A second 20,000

These have [a whole table](../../crates/sim/src/plan.rs) in every seed with seven copies and an internet. None of the 20,500 had a loss or a wrong answer, and 33 missed a promise of service. Few were traced.

| core | seeds | a request failed | a range or a leave was late | messages fed on themselves |
| --- | --- | --- | --- | --- |
| 73e5bf89, before its rebase onto 87aee4b4 | 4,250 | 60000312, 60002620, 60002627 | 60000423 | 60003897 |
| 24e7418c | 5,500 | 60004457, 60007592, 60009152 | 60006342, 60008185, 60009528 | |
| 687c5c24 | 7,600 | 60010018, 60010218, 60011158, 60011238, 60011515, 62000308, 62001181, 62003469, 62004048 | 62001471, 62003299, 62003574 | 60010219 |
| 21a0a6b1, the last | 3,150 | 64000236, 64000281, 64000857, 64001602, 64001995, 64002351 | 64000732, 64001953, 64003061 | |

The last core's one in 350 may be worse than the others' one in 720, or chance. In 60004457, 60009152 and 62000308, an entry node left a recent break out of a write's date, which made the write void.

On the last core, 2,000 with `--twist liar` had no wrong answer either. One failed a request, and in 63000058 and 63001066 a sound node began a new run.

## A ring that never forms

The founder installs the first roster of three by itself, and stops before either newcomer has heard. [A restarted node's roster needs a second word](../decisions/a-roster-needs-a-second-word.md), and nobody has one.
Some faults wait for a roster to be written, so seeds meet this far more often than a ring would. It has no records yet, and a recovery starts it.

An exception for nodes that have never held anything was rejected. An edited disk could then make up such a roster for two newcomers behind a cut, which is the hole that the rule closed.
A mend would have each newcomer store the roster before the founder installs it.
