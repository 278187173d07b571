# What a recovery can't know

> Superseded by [A lease would stop old members](a-lease-would-stop-old-members.md), as to members behind a cut.

Three losses had been called impossible to fix. This is an attempt to refute each argument, and to break [the rebuilt recovery](draft-then-decide.md).

## Members that return behind a cut: it stands

A quorum that is cut off can't tell a dead ring from one that recovered its range, and promise 9 has it serve in the first case.

| attempt | why it fails |
| --- | --- |
| Serve only on a lease from the rest of the ring, which a recovery waits out | A cut then stops a quorum whose members reach each other. |
| After a restart or a long pause, wait for one node outside the roster | The rest may be dead. And members that were only cut off never stopped. |
| Have the recovery fence the missing members | It can't reach them, or it would not be needed. |
| Merge both histories when the cut heals | The stale gets have been answered, and two conditional writes have won. |

Two parts of the row did not follow from the argument.

- Members that woke asked only nodes outside their roster. With seven copies on seven hosts there are none, so it was a race between the survivors' replies and their own.
  They now ask their fellows too. The simulator gave a stale get only with the survivors' replies held back, and two runs on real processes gave none.
- Revoked members learn so by greeting one lost peer every 10 s, so they can serve for a minute after the cut. Greeting all would shorten that, and have every node dial its dead peers. They now [get a dismissal](../bugs/a-shut-out-node-is-told-so.md).

## The last round trip: it stands in part

*Refuted: members that return while the seal is on its way.* The roll is not called after the agent's seal, but the other seats could seal for 10 s more. With the seal held up for 3 s, as by a slow disk,
the members returned in full reach, acknowledged a put, and lost it. They announce their roster a second before they serve, and a seat may decline at any moment, which the model checker already explores. So a seat that hears them now declines, or tells them what was chosen.

*It stands where the seats that decided go off unheard.* In one world two of three seats are destroyed just before the second seals. In another they go off just after. The third seat and the members that return see the same.

| attempt | why it fails |
| --- | --- |
| Members that hear of a pledge stand still too | In the first world a whole quorum refuses for good, against promise 9. With all three seats off, nobody tells them. |
| A further round, or all seats' seals | The same two worlds lie on either side of its last message. |
| A recovered roster that has never served gives way | Nor can they tell whether it has served. It would shrink the loss, and undo a recovery that the operator was told had ended. |

## A deletion that only a salvaged copy saw: it stands in part

The argument was that the damage may take the only evidence. Where it has, a lost row and a deleted key [leave the same disk](../bugs/an-older-salvage-won.md), and that is a limit.
But most damage takes other pages, so the rest was merely hard. [It is mended](a-salvaged-copy-proves-absences.md).

## Other faults that were found

| fault | found by | fix |
| --- | --- | --- |
| A range of 180 MB was not recovered in 200 s, though two hosts had room. Each order seated the nearest newcomers, which filled up, dropped the draft, and were open again. | Real processes | A newcomer declines a draft that would not fit, as it does a copy. |
| Adopting 216 MB took 459 MiB under a cap of 450, since a moved row takes room twice until a merge. | Real processes | A spent seat waits, and nine runs stayed under the cap. A disk of 400 MiB still filled for a moment with 180 MB, and every key was right. Asking for twice the room would bar hosts as large as the lost ones. |
| `recover` left ranges alone and exited 4 in 11 of 13 runs beside salvaged or loose records. A bucket was listed as a copy of each range that it reached into, and the command waited for that copy once the bucket was cut. | Real processes | The index is cut first, at slots' and live successors' bounds: none of 14. A dead node's bound, which the holder doesn't know, could still do it. A second run ended each. |
| A spent survivor took any draft whose records were no longer than its own. | Reading | A draft counts whole. |
| Another recovery's owner could retire the salvaged records that a draft rested on. The seat then counted as full without them. | Reading | The draft ends with them, or is adopted first if it is chosen. |
| A pledged newcomer whose fellow seats were destroyed kept its draft for good, unless an owner wanted it. | Reading | It looks the roster up, as a node with salvaged records does. |

**Cutting the index has a bug of its own.** With it, a story of salvaged disks and cold reads leaves a range off its owner in 16 of 16 reshuffles. By reading, the cut comes after the first status, and the listed copy vanishes after all.
Taking the cut out (2a85f42) was worse: a test on real processes then failed beside a loose copy. It went once [the agent could tell](a-salvaged-copy-proves-absences.md#a-listed-copy-that-goes) a copy that is gone from one that is silent.

**[Settled later](../bugs/full-nodes-that-lacked-nothing-were-not-seated.md).** In two of 22 runs with a lone survivor and two nearly full newcomers, `recover` recovered nothing and exited 4. The survivor had probably filled both already, as an owner.
In one, a newcomer then called itself full, and such a node is not seated though it lacks nothing. The other left no such sign, and did not recur. Both came before the index was cut, which may have been the cause.

**Wrong guess.** That a merge would loop on a span with many tombstones and few records. It always divides a span in two at least.

**A story that had lost its aim.** `an_owner_with_no_quorum_seats_no_run_that_would_cost_a_vote` failed on 8 of 61 seeds, where a fellow rightly took the disk for old, and on only 34 with its bug put back.
It now hides that disk's progress, and looks for the seal itself. It fails on none, and on all 61 with the bug.
