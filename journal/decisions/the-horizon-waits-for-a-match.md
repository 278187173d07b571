# The horizon waits for a match

## The problem

[A review](a-state-replaces-only-its-ancestors.md#attempts-to-refute-it) found two ways for an owner that is put back with its memory to undo a put, though its range keeps trails.
An absence replaces any record under the horizon, and the horizon rose by the clock alone. And an answer to a sweep named only a tag, which such an owner uses again.

## Options for the horizon

| option | verdict |
| --- | --- |
| Offer it once a quorum has answered a pass that began after that tick, as the review proposed | Not enough. A sweep leaves cells with later stamps alone, and a reverted owner's stamps are at first below the forgotten ones. The member answers, keeps the put, and loses it to a later sweep. |
| The horizon never passes the first tick of its roster, and a range is sealed again when it must | One line, as a seal is exact. But beside a full disk every range would be sealed once a minute, and each member that lagged would become hollow. |
| Rely on [heartbeats](an-owner-remembers-what-it-sent.md) | They now find most reverts in seconds, but a member that has restarted can't say what it was sent. |
| **As the first, and a member says if it kept another state** | Chosen. It costs one more pass in a grave's life. A range whose every pass is overtaken by writes keeps its graves longer. |

Two claims of one ballot join only if each may take the other's horizon. Otherwise they are sealed into one roster first.

## A horizon that the owner forgot

If the snapshot is older than a grave's life, the forgotten history may have raised the horizon over the put, and rightly. Members and new owners went by the highest horizon that they knew.
A live record now gives way only to the horizon that comes with the absence: the sweep's, or that of the member which reports it. Graves still go by the highest, or a new owner could bring a purged one back.

## Answers

The review had an answer repeat the digest and the seal's nonce. Neither will do. The source of nonces is put back too. And an answer to an equal digest from before the put would vouch for a tick after it.
So the owner hashes the order, the digest, the whole next roster, the bounds and its tick, and the member repeats that.

## Checks

`crates/model/src/horizon.rs` has five stories on three seats, of up to about 220,000 states, and fails without each of the four clauses.
Its first counterexample was my own mistake: I had a quorum's answers to a sweep show the owner's state to clients, which the product never does.

`crates/sim/tests/long_shots/forgotten_puts.rs` loses the put without the match, and without the member's word that it is ahead.
Two more scripts passed without their clauses, and were dropped. In one, a late answer met a reverted owner's seal, but the run had ended by then. The other had a forgotten horizon, and was not traced.
The test that stays gives a seal another sweep's answer, with no revert. The forgotten horizon is checked by the model alone, and the rule for joining claims by nothing.

The first version offered a horizon only if all of the one that was due had been matched. Where graves live for no time, as in seed 720, that never held, and they stayed.
It also raised the horizon at once after a match, so the slowest member, still busy with that pass, missed it.

This adds about 110 lines to the core.
