# Trying to lose a write

A model that wrote none of the code read the rules added since 0.2.0, and tried to build an execution that breaks promises 1 to 5 within their limits.
It ran those marked *story* in the simulator. The rest were only argued from the code, and none was run in the model checker.

## What lost

Each is now a test that fails without its mend.

| execution | result | mend |
| --- | --- | --- |
| The operator sees an intact majority and runs `recover --intact`. The one member with the last write goes before the roll call. | The write is undone. | The order says that nothing may be lost, and each step of the claim needs an intact majority. |
| A staying member misses a delete and a seal. The owner and the outgoing member die. It and the newcomer are an intact majority, and both hollow. | `check` says that recovery loses nothing, and the key comes back. | That recovery waits for someone with the records, and `check` says that nobody has them. |
| A member goes back to before it held anything, after all who knew it have gone. An hour later a second goes back, and returns with a third that was off. | Their ended roster serves a deleted key, though two disks were never old at one time. | A healed node forgets its earlier boots. |
| A write's record is cold, and the owner's disk stalls for 30 s. The owner's wall clock is behind. | The write begins 20 s after its deadline. | The wait comes off the time that it has left. |

For `--intact`, a second look just before the claim would only have narrowed the window. The mend is that the claim is sound by itself: it is Paxos
with plain majorities, so it also finishes a seal that it finds, where a full recovery passes over it. It has a message of its own, as 0.2.0 would skip a
new field and go ahead.

The late write first seemed safe. The story sent six writes, and the later ones closed the owner's window on the cold ones. It takes a single write.

## What held

| execution | why it holds | story |
| --- | --- | --- |
| A member is cut off for 19 to 25 s, and returns. At any moment of its reseating a fellow comes back old, and another is cut off. | The excused seat is blank until a seal by both of the others. | 150 timings |
| The excused member's store is salvaged, beside an old disk. | A salvaged disk starts a new list of boots, so it never has the excused one. | yes |
| An operator goes on with one member and the excused one. | `--intact` refuses. A full recovery seats the excused node's real run. | yes |
| Both of the other members go back, two minutes apart, to a roster with an excused seat. | The first has learned of the later roster, and refuses the ended one. | yes |
| A member of `--intact` is emptied after it answers the roll call, or all are cut off. | Blank votes don't count, and no range is started empty. | yes |
| One of seven shuts down and is waited for. Two more die, and after 30 s another restarts too. | Four fresh members are left, or four intact beside an excused seat. | yes |
| The two that are left of three are paused in turn for up to 32 s, with writes on their way. | A paused run has forgotten nothing. | 30 timings |
| A hot key is put and deleted under 5% loss and heavy reordering, while nodes crash. | A reader joins only a round that has not begun. | 12 seeds |
| A get ends with an older version's bytes. | Bytes count only for a version that is proven, and a version names one value. | |
| A hub's answer reaches a later run of the asker. | Tags start at random in each run. | |
| An owner says "later", and a second copy of that attempt arrives. | The session has recorded a refusal, and the next attempt has a new serial. | |
| The same, from an entry node of 0.2.0. | It ignores "later", and its next copy is refused. | |
| A reply waits in the send budget while its node is deposed or put back. | It is only a late packet. | |
| A former fellow's mark is wrong, or is pushed out by 512 others. | A mark can only take a vote away. Without it, rule 1 pays. | |
| A member or an owner of 0.2.0 is in a roster with an excused seat. | That release finds the seat blank too, and counts more strictly without the flag. | |

## What is left

- A machine that is frozen while its node is also stopped looks like a stop. Only the wall clock or peers then give a restore away.
- Under load, the send budget can part a pulse from the request that it was to precede. That widens the stated limit on a node that is put back with both clocks.
- If a disk is emptied or found to be old beside an excused seat, the range waits for an operator though the excused member is back with its own disk. At least 8 of the 150 timings
  ended so. [The rules that would end the wait](../decisions/limits-that-stay.md) are unsafe, or need more than a roster holds.
- Two disks that go back within ten minutes of each other count as old at one time.
