# A span moves before it is split

## The problem

An orderer split its claim as soon as a node joined within it. When a ring grows faster than ranges move, its first nodes are [left with a piece for each newcomer](../bugs/a-burst-of-joins-flooded-the-founders.md).

## The rule

A span is split only once its members are near it. Until then it moves whole, so each set of holders makes a few pieces and passes them on.

Entry nodes look for a key at the nodes after it, which know nothing of a wide span that waits elsewhere. So a span is steered by its *pivot*, the roundest ID in it, and the pivot's successor is told the roster.
The pivots that a key's span could have follow from the key alone, as in an interval tree, and are about log2 N nodes. No new message was needed.
