# Hubs, keys and seeds stay trusted

Three stated limits were looked at again. None is mended.

## A hub forges a hot key's gets

The proposal was that two members sign each round's state, and the hub pass that on. Node keys are X25519 and can't sign, and a MAC for each reader would put the readers' load back on the members.
A signing key would have to be in each credential, which every node would then need anew.

So two hubs were made to agree instead (commit `7159945b`). A reader asked two at once, and another whenever they differed. It compared only versions, so this is the least that it could cost.

| `scale --nodes 150 --uplink 2 --workload flash --rate 4000 --keys 5000000 --seconds 5 --seed 1` | p99 of gets | gets over 1 s, of about 17,600 | mean datagrams a second |
| --- | --- | --- | --- |
| One hub | 444 ms | 16 | 368 |
| Two | 504 ms | 55 | 396 |
| One, with `--hottest-puts 20` | 440 ms | 2 | 368 |
| Two, with the same | 2,902 ms | 1,069 | 413 |

That is one seed, in simulated time. Two hubs read at different moments, so they seldom agree on a key that is being written. It was taken out.
What was mended: [only a hub that was asked](../bugs/what-an-odd-node-found.md) is now heard. Any node had been.

## A false seed, and a stolen `node.key`

The proposal was a hash of the ring's secret in the invitation. That secret never changes, so every past member has it, and so does any thief of an invitation who has used it once.
`stated_limit_a_revoked_member_that_keeps_apart_admits_with_the_true_secret` shows such a seed, which the hash would pass. It would stop only the holder of an invitation that was never used.
An invitation that carried the ring's revocations would stop those revoked before it was made, and no present member. That was not built.

Forward secrecy, and an end to posing as any peer to a node whose key is stolen, both need a handshake with fresh keys. In a large ring most gets go to peers that have no session, and each would wait one more round trip. That was not built or measured.

## Two authority keys, and a lone seed

Neither was built, so these are arguments.

| mend | what it would make worse |
| --- | --- |
| The founder's key outranks the rest | It lies in the founder's folder, and is the likeliest to be stolen. It could then never be retired. |
| A new root key that is kept offline | A ring that exists would have to name it with an ordinary key. A thief of that key names one first, for good. It would serve only new rings, and needs commands of its own. |
| A seed that reaches nobody admits only on the operator's word | Invitations would have to be confirmed just when the ring's last node needs newcomers. A changed seed would ignore the rule, and the others already refuse a newcomer that is off a roll. |

[The log can't judge between two keys](the-log-cannot-judge-its-own-keys.md) either.
