# Refusing a lone state

**Problem.** A write that is made up on one stopped disk is believed if the range can't do without that disk. [Two designs with keys](sums-that-fellows-can-check.md) were modelled, and neither told a made-up delete.
That model let a new orderer only believe a state or drop it. The project's rule in doubt is to refuse, which had been turned down by reasoning alone. **It was built, failed, and is taken out.**

## The attempt

A new orderer that finds a key's latest state on one restarted disk alone, with no quorum among the rest, cuts that key out and waits, as it does on a tie. That is one clause in `rules/recall.rs`, in the commit "Try refusing a state that one needed disk alone has".

It ends the wrong answer: `known_issue_made_up_writes_on_a_needed_disk_are_believed` no longer shows the bug. It needs no key, and makes no difference between a put and a delete.

But an honest disk looks the same whenever the power fails during a write. These are simulated rings across an internet, with 100 writes a second to 100 keys, and no disk edited or old. All nodes lose their power for 10 s, and the keys are read two minutes later. Each row has 20 seeds.

| copies | members that stay off | rings with keys that are refused | keys | without the clause |
| --- | --- | --- | --- | --- |
| 3 | 0 | **20** | 2 to 12 | None |
| 7 | 0 or 1 | 0 | | None |
| 7 | 2 | **16** | 1 to 7 | None |

With three copies every member has answered, so nothing will ever free those keys, and an operator knows no more than the orderer. Four stories of other faults failed too. In three, an orderer had been put back with its memory, and a key was then refused or never settled.
So it trades a wrong answer that takes a forger for keys that are lost to use after a plain power cut, against promises 2, 8 and 9.

**Wrong at first.** The first count showed no refused key. The story started the nodes at the instant of the cut, so the packets on their way arrived, and seconded every write.

## What is left

| the lone state is | believe | drop | refuse |
| --- | --- | --- | --- |
| A write that the power cut short | Right | Right | Stops the key |
| An acknowledged write, beside an old disk | Right | Loses it | Stops the key |
| Made up | Wrong | Right | Stops the key |

The disks are alike in all three, so no rule on today's disks mends it. Only a proof that the editor can't make would part them.
By reading, the design with shares would do if it also refused what it can't check: a lone absence, or a ballot for which no two members have a share. The editor can claim such a ballot, which the model left out. Those states are rare on honest disks, but would stop their keys as above.
That is neither modelled nor built. It changes every promise, seal, slot and record, and would leave recoveries as they are. And it guards only against someone who has a node's key, and could as well [run a changed program](what-one-liar-is-left-with.md).
