# A busy ring never told of a holder

**Found by** an independent test of [the fix before](erase-forgot-a-holder-with-its-neighbours.md), on real processes, 3 times of 3.

**How it showed.** One node of nine died. From 6 s later the rest were emptied, 7 s apart, and no range lost its quorum. `erase` then exited 0, while the dead node's files had the value.

**Cause.** A register's first telling left out the nodes that had gone since the ring was last calm, as most of those return. While neighbours kept going the ring was never calm, so no new run heard of the holder.

**Fix.** Every telling has the whole register, and the set of recent entries is gone. It was not needed for a right answer: the hearer takes no node that its table lists, and a walk counts none as away that answers.
Ageing each entry by itself would have left a gap of 10 s, and kept the mechanism.

**Test.** `an_absent_holder_is_remembered_while_all_its_neighbours_are_emptied_or_replaced_in_haste` now also begins 6 s after the death.

**Cost.** In a storm, a node's first telling to each new neighbour is longer, and is sent where it would have been empty. It still tells at most once in 2 s. The bytes were not measured.
