# What one liar, or one edited disk, is left with

The aim allowed a lying member only to hide a write that all the others who were asked have missed. The promises had come to allow more. Each of those limits was tried again, with three that concern edited disks.

## Hiding a write

The model's trace, with seven seats (`stated_limit_a_liar_hides_a_write_that_needed_its_vote`):

| | the liar's ring | an honest ring |
| --- | --- | --- |
| Seats 0 to 2 | Have a delete, and are slow to answer | Are dead |
| Seats 3 to 5 | Have missed it, and report the old value | Report the old value, as nobody deleted it |
| Seat 6 | Voted for the delete, and reports the old value | Reports the old value |

The reader gets the same four reports in both. On the right, promise 9 has it answer, and no wait tells slow members from dead ones. So "all who were asked" can only mean those whose answers it went by.
To confirm a write without storing it is the same lie, since no proof of storage binds a member a moment later.
The other test there shows the bound: no answer is older than what a majority of honest seats have. The promises now say that.

## A copy that a new orderer can't do without

Three of seven are dead, and one of the rest alone has a later state. If it is honest, the dead had it too, and it may have been acknowledged. Promise 2 has the orderer take it, and promise 9 forbids it to wait.
The liar sends the same bytes. Only the last orderer's signature could part the two, and a liar can bid, write and sign as an orderer itself.

A liar could also make itself needed among six honest members, by showing a seal: an orderer that finds one reads from all who promised. That is mended.
A seal that one member alone shows is now passed over if the other promises are a quorum, and the orderer waits a moment for them. That only leaves a promise out, as the model's network does.
While a true seal is being finished, every member that promised is still needed.

## A made-up seal or fence

The stop that a made-up seal caused had not been traced. The sealed member lacked later writes of the same ballot, which looks like a fork. The orderer waited for the other members' word, and read only from those that had promised.
Passing the seal over ends that, but where the range has no quorum without that disk. It then waits for the absent members, as it must for a true fork.

A fence is not mended. A fresh majority could refute one, as it does a made-up roster, but that takes a new message, and says nothing against a fence that passes for a recovery.

## The source of a copy

A newcomer was named for the forged rows that it had been sent. But a run guards the rows that it has stored, so it knows that those are not its disk's doing. It now replaces them and is not named.
After a restart it can't know, since an edit could set any mark on the disk. Nor can it once it has moved them to its cache, which nothing guards.
The simulator's judge had excused every sound node in any run with a liar. It now excuses only one that starts on such rows, or has cached them.
That caught the first form, which marked only spans that had been empty.

## A tie

Two restarted members disagree on the bytes of a version that no third has. The orderer never caught up, so the whole range went unlisted and unmended.

| option | verdict |
| --- | --- |
| Copy both variants as one disputed record | Every reader must learn a new kind of record. It would also overwrite the copy of a holder that is only late to return, and so make a passing tie last. |
| **Cut the key out as a range of its own** | Taken. Claims are split already. The key keeps its roster and both copies until a third tells, and the range then merges again. |

It cuts once nothing else is left to read, so more ties than the 128 fetches that may be under way still stop the range.

## Signing

A state that one restarted disk alone has may be a write that an old disk has forgotten, or one that an editor made up.

| option | verdict |
| --- | --- |
| Each run signs its writes with a key that never reaches its disk, and that its promisers store | Sound against an editor, and of no use against a liar. Ed25519 took 12.1 to 13.2 µs of processor time to sign and 51 to 58 to verify, in three runs of 50,000 on a busy machine. A whole request with three copies takes 37. Each row and accept grows by 64 bytes. A removed row would need signed sweeps too. |
| A MAC | Whoever can check it can forge it. A key that is only in the members' memory is gone after a power cut, which is just when a restarted disk is needed. |
| A hash chain of keys, each shown after its use | The key of the last writes has not been shown when the power fails, and those are the writes that one disk alone has. |
| Refuse such a key | After a power cut, three copies need all three disks. Every write that was on its way would then stop its key until an operator came, who knows no more. |
| Drop such a state | It loses an acknowledged write beside one disk that was restored from a backup, which is likelier than an edit that makes up a write. |

None is built.

## The proof of a get

Reports that all agree now need only be a quorum, and a test compares that with the long way. The main model had its own entry into the rule, without the two holders. It now seconds each report by a seat that has no vote.

## Two seeds in which the liar was the orderer

Seeds 61000358 and 61000362, with `--twist liar`, judged a keyed write anew, and one applied it twice. In both the liar ordered the key as it sent newcomers their notes, with the tags stripped. An orderer's word needs no second, as it could forge the record itself.
That is the stated limit, so the simulator's liar now spares the notes of keys that it orders, as it does their pages. The change redraws those seeds, so the cause rests on their traces.
Of 700 seeds since, 61000953 still gave a retry a forged version. The liar had begun to hand the range over 13 ms before, and the newcomer still took it for the orderer. That is the same limit, and the simulator does not spare it.

## The first test, again

At e7ec634e, on twelve real nodes across the emulated internet with their folders in memory, one member's rows were edited as in [the first test](one-disks-word-is-not-enough.md).
None of 30,800 gets and no exported record was forged in two runs, one with `import --if-absent`, and no honest disk had a forgery. In a third, `check` named the node 3 s after its start.
That entry's simulated runs, at 687c5c24, gave p99s of 243.9, 245.2 and 245.2 ms for gets, and 318.2, 317.9 and 317.1 for writes. Each is within 1 ms of 0.4.1's.
