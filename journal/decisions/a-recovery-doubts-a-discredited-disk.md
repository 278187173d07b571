# A recovery doubts a discredited disk

## The problem

An independent test stopped one of seven members and made its rows up as later writes, with every hash. Four others were then lost. `recover` preferred those rows to two fresh copies, named no key, and exited 0.
The stamps were above the disk's own promises. The node had found that and salvaged itself, but salvage dropped the promises and kept the stamps as dates. So the one piece of evidence was gone, and nobody was named.

## The options

| option | why not, or what was kept |
| --- | --- |
| Void a date that is above every survivor's epoch | A salvaged disk may truly be of a later epoch than the rest, and a raised round or sequence number passes. |
| Have salvage drop rows above their promise | It says nothing of the disk's other rows, and a last copy would go with no question asked. |
| Doubt every state that one restarted disk alone has | It covers every edit. But see below. |
| Doubt such a state if anything discredits that disk | Chosen, as rule R8. Salvage keeps the impossible slot, which names the node, and the name is the evidence. |

The first form asked whether a second copy had the same state. A stale copy would then second a made-up deletion, or a row that was put back. The rule now asks whether the outcome changes without that disk.

With `--doubtful keep` the other copies win, and the discredited record is set aside at every seat, since it may be true.

## A later state refutes nothing

Seed 50018735 lost an acknowledged delete in an intact recovery. The rule took the copy under suspicion for the newest of all. But `--intact` passes damaged copies over, and the damaged orderer had a later, unchosen write.
That "refuted" the one intact holder. The key was named as in doubt, and `keep` then gave it a laggard's old value, with the delete set aside.
A rival now refutes only with a state that began by the last stamp that the copy claims. In any other recovery that always holds. The model had not shown it.

## What can't be told

Take seven members, and a put that four acknowledged. The orderer and two others are lost, with one that missed it. Of the three survivors one has the put, and has restarted.
Now take the same ring with no such put, where an edit writes that row, with that stamp, on the stopped member. Every byte that a recovery can read is the same in both.
Only a secret of the writer's or the orderer's could part them, such as a signature on each write, which every write would pay for.

Asking the operator about each such key is possible, and was rejected. After a power cut under load every survivor has restarted, and writes that were on their way are on one disk. So nearly every such `recover --intact` would stop.
The operator knows no more than the nodes do. He would learn to pass `--doubtful keep` always, which also answers the doubts that have evidence, or `set-aside`, which stops serving acknowledged writes.

A contradiction at one key does not discredit the disk's other keys within that recovery, whose earlier pages are drafted by then. An edit that gets one stamp right can get them all right.

## Naming a member

A restarted member that reports a fork notes the key. If a later ballot replaces the record with one that does not descend from it, the member sets it aside and is named.
An orderer that was put back with its memory, unseen, leaves the same picture. The bytes are then worth keeping too.
A row that first meets a later ballot looks like a write that never had a quorum, which any crash leaves. A floor above the row does not show otherwise, as a sweep can carry such a write.

The pass after each start did not check stamps, so raised ones were found only when something read them. It checks them now.

## An edited promise

A promise of an epoch that no roster has left its ranges with no quorum. One of the last round could be passed by no bid either. A start now takes both for damage, so the member is blank, refilled and named.
An edit to a round just under the bound passes, and has the others promise rounds above it until the next seal, which the restart brings at once. A member that restarted in between would be refilled too.
A made-up roster, seal or fence is not checked against anything.

## The model

`altered.rs` now recovers from every subset of the members, with a made-up write or removal under its old stamp, a later one and an impossible one. It finds a counterexample without either clause.
It also refuted a form of the rule in which a made-up row with a high floor discredited a sound copy, though a third that had missed that sweep agreed with the sound one.
It and the recovery's stories also show that no true write is doubted.
