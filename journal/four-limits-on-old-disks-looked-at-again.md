# Four limits on old disks and clocks, looked at again

A review doubted each. These are arguments, and nothing was built for them.

**One voucher whose clocks stood still clears a reverted node.** Take three members. In one world M is put back by a minute and its wall clock is set, L was frozen for that minute with both clocks, and O is out of reach.
In the other, O has died, and M's wall clock is stepped by a minute. M and L have the same memory, and hear the same. In the second they are a quorum under a wrong clock, which promise 9 has serve, and
[to end M's run there](a-clock-step-ended-a-quorum.md) was a bug. So there is no fix.

**A quorum of old disks undoes later writes.** The doubt was that a live member which has seen those disks old gives way, and could stop the range.
The range does stop: told so, the old disks become blank, the live members set their records aside, and gets fail until `recover` (`old_disks_stop_when_word_comes_late_and_the_good_copies_are_kept`).
That leaves old disks that have handed the range to other nodes, or have synced past what anyone remembers. Both sides may then have acknowledged writes, so a stop would make no history right.

**A lone node's backup from after the raise.** A permit that the first growth uses up would tell it from the original, but only by living in memory. The original loses that in a power cut before others join,
and must then grow with no operator (promises 2 and 8). A founder could be asked for the step, as it holds nothing yet. So there is no fix within the promises.

**A one-copy folder that misses one node.** It hears just what an up-to-date only copy hears beside one dead node, and there its quorum of one is whole, so promise 9 has it serve.
The operator's word that ends the doubt exists: it is `raise-replicas`.
