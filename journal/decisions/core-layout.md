# The core's layout

## The problem

178 functions took one `&mut Local`, which held the disk, the ring, the routes and the outbox. Any role could change anything, and
three claims in docs/internals/architecture.md about who changes what were untrue. Folders imported each other in a circle.

## Options

| option | verdict |
| --- | --- |
| Every role returns a `Vec<Effect>`, and the node applies them | The purest. But a role reads its own disk writes within one input, so effects would need a shadow copy of the disk, and every message would be allocated twice on the hot path. |
| One crate for each layer | The compiler would enforce the layers. It makes about 150 `pub(crate)` items public, and stops inlining across them in test builds. |
| **Folders by layer, with a narrow environment for each** | Chosen |

`Context` is all that roles share: the time, round trips and settings going in, and messages, events and one deadline coming out.
It holds no protocol state. `replica::Env` adds the disk and can't be named outside `replica`. `serve::Env` adds route hints, and
sees the replica through a trait of two methods, so a get can be tested with no disk. The ring sees neither.

The move was made in one commit (`46250c5`) that changed no behaviour, before the changes to
placement, copying and hot keys that build on it. The state machines came afterwards, each with the change that needed it.

## One policy for one network

Sixteen places asked whether the ring is on one network, and none said what it wanted to know. `context/policy.rs` now names each difference in a field, with one value for one network and one for an internet.
We tried nothing else, and measured nothing, as no behaviour changed. It removes no branch: the second read path stays, and tests of whether a single peer is near are still apart from it.

## Build time

Nearly all of the README's four minutes was fat LTO's last step, on one core. The release profile now uses thin LTO, and packages use
the `dist` profile, which keeps the fat one.
