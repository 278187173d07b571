# A vote at once, and the copy later

**Problem.** A node that shut down cleanly kept its seats for 170 s, so that a reboot cost no copy. For that long its ranges survived two more losses, and not three.
Most clean shutdowns are no reboots. With 30% of 20,000 nodes switched off each night, a model gave 0.33 lost quorums a year, against 0.008 if all had crashed.

**Fix.** The seat goes to a substitute after the same 6 s as for a crash, and only its copy waits (`owner/claim/reboots.rs`). The substitute takes every write, and votes.
`a_range_survives_three_deaths_while_it_waits_for_a_reboot` shows the gain: three full members and the hollow one serve.

| choice | why |
| --- | --- |
| 6 s, and not none | A restart for an upgrade takes less, and then changes no members. Quorum losses go with the cube of this time, and are under the target at 9 s already. |
| The order to copy names no sources | An owner needs the newcomer's answer before it seats it, for its fence and its room. An order that is simply left out afterwards would have run for 10 s. This way needs no new message, and members of 0.3.0 obey it. |
| The wait is kept in the owner's memory | A flag in the roster would outlast a change of owner, but 0.3.0 drops unknown fields. Forgetting only makes the copy early. |
| The substitute waits even if it is the range's new successor | Across an internet the successor often has no seat in the range before it. To copy for it would cost a reboot a seventh of what the node holds. Another member orders the writes meanwhile. |
| Still only while six of seven are full | The vote would allow more, but a quorum that needs a hollow member has [open bugs](../bugs/ranges-that-still-stop.md). So this change makes no state of that kind more likely: each was a stopped range before. |

## Calling a copy off

A crash of 45 s cost as much as a death. Across an internet the replacement counted as a member that may stay, so the node that was back had to wait for a gentle move.

A former member announces itself, and an owner that has a hollow member already notes it as a witness. That is just the news that was needed, and it survives a change of owner.
Such a node is now due at once, in place of a member that is still pulling. Both pull until one is done, which needs no guess at who has more: a node that returns with an empty disk delays nothing.

- **A wrong guess:** that any hollow member should give way. The one that has just lost its seat is then a witness too, and the two could take turns. One that belongs in the range stays.
- A test of bytes passed without the change, as the gentle move also ends the copy, 6 s later: 992 bytes against 1,717, of 26,493 held. The test now goes by that time.
- Gentle copies that began during the absence ran on for 10 s after the return. They now pause after 3 s.

## Not mended

The four bugs of a quorum that needs a hollow member stay. One mechanism would mend two of them: a hollow member that acknowledges a seal without the records. It
loses the writes that only it and the owner have, as was [weighed before](../bugs/ranges-that-still-stop.md).

A member that dies just after its reboot is mended: any packet of a later run ends the wait.

## What it costs elsewhere

Real links between 16 nodes on a busy machine, with both programs run side by side three times: `ringkeep-load bench links --measure handoff,crash --keys 160000 --range-keys 20000`.
Node IDs differ between runs, and so do the bytes that move. No request to the handed-over range failed.

| | 0.3.0 | `b7f48970` |
| --- | --- | --- |
| A handoff of 20,000 keys, in s (and all the MB that moved) | 5.9 (10), 3.2 (87), 4.2 (10) | 5.1 (32), 5.1 (14), 7.8 (89) |
| Its longest wait, in ms | 918, 929, 938 | 522, 699, 733 |
| From a crash to all copies, in s (and MB) | 18.7 (44), 15.2 (42), 13.9 (34) | 12.6 (28), 9.7 (29), 16.4 (44) |

Repair is no slower. Handoffs took longer in two pairs of three, which so few runs can't tell from the luck of the IDs.
