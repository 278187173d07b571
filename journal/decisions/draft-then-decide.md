# Recovery drafts first, and decides once

**The problem.** A recovery was an owner with an electorate of its own. It wrote each key's newest state on its own disk, and sealed the survivors part by part as it copied to them.
So the point of no return came with the first bucket, and every later owner had to cope with half a recovery. Five fixes each added a flag, and independent tests still found four faults:
members that returned finished an abandoned recovery and set their writes aside; they then waited for its agent; [an outranked seal stopped a range unseen](../bugs/an-outranked-seal-stops-a-range-unseen.md);
and a lone survivor that restarted needed a second recovery. No model covered any of it.

**The design** is in [recovery.md](../../docs/internals/recovery.md). No owner takes part.

| option | why not |
| --- | --- |
| Go on mending the old one | Each of the last three fixes caused the next fault. |
| Decide on the agent's disk | It could commit, vanish, and undo a week's writes on its return. |
| Decide by all seats | The other two of three can't tell whether a vanished seat had sealed. With a majority, and the agent first, any two can. |
| Recover unattended | Of seven seats, survivors provably hold every write only if four are fresh or five intact, which is a quorum already. Assuming that no disk is old gave a stale get within 87 states. |
| Read the survivors while they go on voting | A member that returns after the last roll call makes a quorum with them, and `--intact` would lose its write. Keys that changed would need a second pass, which may never end under load. |
| Make them stand still durably from the start | Two seats lost during a long copy would leave them so. A lease in memory covers the copy, and a pledge only the last round trip. |
| Let them vote blank instead of falling silent | Owners count a fresh member's sweep whatever its vote says, and a blank member still takes writes. |
| A whole copy as the draft | After a power cut nearly every key agrees. It would send all of them, and need twice the room. A draft holds only a seat's differences. |
| Put the draft among the loose records | In a small ring the seats are the survivors, whose records count. |
| Seat the survivors alone, and grow | One disk would decide, and could not be told from an old one after a restart. |

**What the model found.** Eight stories of one key, with 2.6 million states in all, pass, and fail without each of nine clauses. A story with two moves (8.2 million) passed too, and is not kept.
The first rules failed. An agent sealed, the old roster moved on without it and so ended its pledge, and it then declined as a node that had never pledged. One seat saw the recovery
chosen, and another abandoned. A seat now declines only if it knows no roster that could have ended a pledge.

**What the simulator found.** A pledged newcomer held nothing, so no later roster freed it; it now takes a fence. And a merge gave up after a minute with no progress,
so of several recoveries behind one upload cap only the first ended. It now counts unanswered errands instead.

**What stays.**

- If most of the new seats go off within the round trip of the seal, the rest can't know what was decided. They give no vote until one returns. The range shows as lost, and a recovery that may lose writes replaces the first.
- [An earlier attempt at a write](../bugs/a-recovery-revives-a-void-attempt.md) can still come back. The survivor's disk is the same whether that attempt was chosen or void, so no recovery can tell. It ends only when a write keeps its version across attempts.
- Owners still honour the seals that 0.3.0's recoveries left on disks, and members answer its `--intact`, which is plain Paxos. Its other recoveries get no answer, so they stall before they seal.
  A member with such a seal now counts as no vote in `check`, so the range that it stops shows as lost, and can be recovered.

**Cost.** A recovery needs three hosts before it begins, where it used to wait for them afterwards. It takes a second longer, for the last roll call. Records go through the agent, so its uplink carries a copy for each new seat.
On real processes 80 ms apart, with the default cap of 1 MB/s, one survivor's 48 MB took just over 100 s to serve in each of three runs, where the cap allows 96. Release 0.3.0 took 60, 73 and 81 s, as its second copy had two sources.
The machine was crowded. With three full survivors, as is usual among seven, only differences are sent. Passing drafts from seat to seat would halve the worst case, and was not built.

**Size.** The core gained 1719 lines and lost 632. The guess had been 350 for 480: the old recovery borrowed the owner's surveys, fetches and sweeps, and this one needs its own.
