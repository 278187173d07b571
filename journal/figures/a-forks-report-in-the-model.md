# A fork's report in the model

> Superseded by [A restarted member's report lost the write that it had](../bugs/a-forks-report-lost-the-write.md).

A restarted member's report of a fork [brings a new bid](../decisions/one-disks-word-is-not-enough.md#what-went-wrong-on-the-way), where it used to end the orderer's run.
The model's orderer could already bid again in the same run, at any time. But only one scenario of a fork that is heard had a restart, and that is what the report needs. These add one.

| scenario | states | result |
| --- | --- | --- |
| `reported-fork`, which the tests run | 54,064 | Safe |
| `reported-fork-and-seal` | 374,857 | Safe |
| `reported-fork-and-move` | 3,754,932 | Safe |
| The first, with five members | | No counterexample in 400 s on three threads of a busy machine. It did not end, and is not kept. |
| The first, with a second bid that the orderer may forget | | The same |
| The third, with a withdrawn seal | | Stopped sooner, with none |

The seven quick scenarios of reverted orderers and forks are still safe.

They all assume what the promises do: the members that missed the write are no quorum with the orderer. Outside that limit the change does cost something.
Of three members, one missed the write, and the one that has it has restarted. Its report used to save the write, if it came first. The new bid now passes over it.
That member [sets the record aside](../decisions/a-recovery-doubts-a-discredited-disk.md#naming-a-member) and is named, so the bytes are kept.
