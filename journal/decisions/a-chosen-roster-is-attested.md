# A chosen roster is attested

[A roster needs a second word](a-roster-needs-a-second-word.md), so that one edited disk can't make one up. That [stopped a range](../bugs/a-roster-waited-for-a-second-word.md) whose true roster only a restarted node knew.
The other seats can't tell the two apart by anything that they hold. In both they are unsealed, and one restarted disk names a later roster. So the roster has to bring its own proof.

## Options

| option | verdict |
| --- | --- |
| Install no roster until most of its seats have stored it | It mends only the founder's case. Elsewhere the old roster is left with three fresh members and one restarted, which is no quorum either. |
| Believe a roster that does not serve yet, or any roster at a node that holds nothing | An edited disk could then grow onto strangers behind a cut. |
| The drawer sends a hash of the next roster and a secret before the seal, and adds the secret once the seal is chosen | Sound. But the seats must have heard, so each change of members would wait for one more round trip to a majority. A seat that restarts forgets the hash, and a found seal has no secret. |
| Each run signs what it installs, with a key that it never stores | A seat must remember whose keys it has seen, across its own restarts, or the editor draws a key too. It takes 64 bytes and a signature. |
| **Each node gives its orderers a key, and the installer adds a keyed sum for each seat** | Taken. No seat has to remember anything, since its key follows from its own secret. The keys come in answers that are sent anyway, so nothing waits. |

## The rule

The sums are made only after the seal is chosen, so a stored seal can't be passed off as installed. They cover the sealed span and every field of the roster.
The orderer has the keys of a majority of the next roster, because rule 15 has it sweep them first. Any quorum shares with those a member besides the one that restarted.

A roster needs sums only if under a majority of its voters have the seal. Otherwise every quorum has a fresh member, or two, that knows it by its own seal. The orderer waits two timeouts for just that, so few rosters have sums, and routes stay as short as they were.

An only member's seal is chosen as soon as it is on its disk, so that one is attested as it is drawn. A run that finds such a seal adds no sums. It may be an edit's, and that run would be its whole quorum.

## The model

`crates/model/src/attesting.rs` has one change of members, with any lost messages, restarts and deaths, and one edited disk. It uses the product's quorums, sums and `needs_attesting`.
The orderer has only a bare majority's keys. Nobody takes up the made-up roster. If a live node knows the true one, a live quorum of it comes to know it.

| seats | states |
| --- | --- |
| 3 | 5,245 |
| 4 | 40,629 |
| 5 | 539,169 |
| 5, one excused | 523,356 |

Without the sums it finds a quorum that waits for good. It has no found seal.

## What it does not end

- An orderer that finishes another's seal has keys only from the members that it has swept. It takes that, a change of several seats, and then the same restart and deaths, to be left with one word. That is known only by reading.
- Nodes of 0.5.0 give no key, and drop the sums. The rule needs no switch, and holds once the orderer and the seats are upgraded.
- A made-up seal or fence is no roster that is called installed, so those two known issues stay. The two in which a node forgets its seated run have [another cause](earlier-runs-count-where-they-were-offered.md).

## Cost

An answer to a sweep or an invitation is 9 bytes longer. An attested roster is about 40 bytes longer, and 5 more for each seat. An editor's guess at a sum is right once in 2^32.
