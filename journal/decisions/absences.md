# Leaves, joins and reboots

Figures are simulated, at R = 7, unless they say otherwise.

| problem | cause | before | after |
| --- | --- | --- | --- |
| Three members leave together | An heir that was leaving too ignored the handover, and the owner held writes until it gave up. It now refuses. | Longest request 3.1 s | 1.2 s |
| Joins after an owner's death | Each heir began the dead member's grace anew. A range is now mended before it is handed over. | Replaced in 7 to 20 s | 7.2 to 8.2 s |
| A reboot of two minutes | The node was replaced after 6 s, and copied back. | All that it held | 0.3% |

On real processes with an emulated network, none of 28,467 calls failed under joins and leaves, and a dead owner lost its seats in 7.4 to 8.0 s with
joins, against 7.4 to 8.2 s without. The scenario `reboot` holds a real node to 1%.

A wrong guess: holding the handover only during the grace made it 13 to 14 s. It has to wait for the whole repair.

## When to wait for a reboot

The range must be able to lose two more members and still serve. That is judged again at each step, so a second absence ends the wait, and R = 3
and 5 never wait. A crash is repaired at once. The wait is 170 s, which leaves the repair room to begin within the promised three minutes.

Keeping the seat was not enough. Two other things caused copies:

- An idle node had not saved its position, and came back as another candidate.
- Ranges in which it had no seat found a better place without it, and moved back afterwards.

A range that waits for a rebooting candidate must also forget how long its other place has stood. The table can show the node back a moment before the successor list does, and one range then moved at once.
