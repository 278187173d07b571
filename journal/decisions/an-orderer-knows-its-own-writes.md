# An orderer knows its own writes

> Superseded by [Sums that fellows can check](sums-that-fellows-can-check.md), as to the fix that is sketched at the end.

**Problem.** A restarted member has a state that its orderer does not remember. Either the orderer [was put back](../bugs/a-forks-report-lost-the-write.md), or the member's disk was edited.
To end the orderer's run lets a made-up write win, and to go on loses a true one.

| option | verdict |
| --- | --- |
| Refuse the key until an operator comes | One edited disk would stop any key, and the operator knows no more. |
| Sign each write | [Measured before](what-one-liar-is-left-with.md#signing): 12 µs to sign and 64 bytes. Only the orderer has to check here, so a signature buys nothing. |
| A keyed sum in the low bits of the tick | No new bytes, but 16 bits would move the ticks on by 65 ms a write. |
| The same in the stamp's sequence number | A sweep copies a record under a stamp of its own, and every answer is matched by that number. |
| A field of the trail | It would push trails past the length at which they rest, and 0.5.0 would trim at another length. |
| **A keyed sum in the record, outside all its names** | Chosen. SHA-256 of 85 bytes, cut to 31 bits. It took 167 to 171 ns, in three runs of a million in the optimized dev build, on a busy machine with SHA instructions. A whole request with three copies takes 37 µs. |

The key need not be one that is never stored. The editor has another member's disk, so the orderer's own lasting secret does. That spares the core a source of secret randomness.

The sum covers the ballot, the key, the salt and the last tick, which is all that descent goes by. It need not cover the value: a row with a true salt and other bytes is no fork, and its hashes give it away.
An editor can't test a guess except by a restart of the node, and the first wrong one brings a new ballot.

A true hallmark is not enough. An editor can bring back an old row with its hallmark and raise its stamp, and so have the run ended for the sake of other, made-up rows.
So the orderer also checks that its own state has not followed from the one that is shown.

## What that leaves of a made-up write

A write that is made up on one stopped disk is still believed if the range or a recovery can't do without that disk. The hallmark does not mend that, for two reasons, both by reading.

- Only the write's orderer can check it. That disk is needed just when members are missing, and the orderer may be one of them.
- The editor has that node's own secret, and can claim a ballot of its own.

A fix is possible. Each member would give the orderer a key for the ballot, in its promise or its answer to the seal, which it can work out again and the orderer never stores. Each record would carry a sum for every other member: 24 bytes and six hashes with seven copies.
A new orderer would check its own sum on a lone state, and ask a fellow if the state is its own. That changes promises, seals, fetches and recoveries, and needs the switch and a new model. It was not built.
