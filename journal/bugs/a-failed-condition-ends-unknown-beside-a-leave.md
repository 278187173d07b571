# A failed condition ended unknown beside a leave

**Found by** an independent check of clients' records, at R = 7 among ten nodes, with only joins and leaves, on a crowded machine. Five runs aimed at it did not show it again.

**How it showed.** A conditional put whose condition had failed got 504 after 0.67 s, as its owner began to leave. A second run had one like it. Promise 9 says that a leave fails no request. No answer was wrong.

**Cause.** A write whose first attempt was shown void, and which is then not applied, [ends unknown](a-recovery-revives-a-void-attempt.md) unless its old owner refuses that attempt. The entry node
listened for two timeouts, and did not ask again. So a slow owner, or one lost packet, was enough. The simulator shows both. That the real runs went this way is inferred, as they left no trace of messages.

**Fix.** The next attempt goes at once, and the void one is remembered. If the condition fails, the answer is held while the old owner is asked to refuse, until it does or has been silent for 3 s.
Only the run that was asked can refuse, as before. No message is new.

**Cost.** A failed condition whose owner has died gets its 504 after 3 s, and after the whole deadline if that owner is heard but deaf. A condition that holds no longer waits the two timeouts.

**Tests.** `a_condition_that_fails_beside_a_slow_leaver_*` and `a_condition_that_fails_beside_a_dead_owner_*` in crates/sim/tests/dead_owners.rs, and `a_failed_condition_is_told_only_once_*` in crates/core/src/serve/write/tests.rs.

## Beside an heir that is gone

In one run of `cut-one-way`, two conditional puts ended unknown 5.6 s after a node had gone deaf, at the same instant. Their range had had a new owner for four seconds.

The logs had no trace of messages, so the cause is from reading. After one timeout, which is 55 ms on loopback, an entry node also gives its write to the owner's heir. That was the deaf node, which was still heard.
The condition then failed at the owner, and "not applied" waits for every attempt to be refused. The heir never answered. A story in the simulator, `a_condition_that_fails_at_a_slow_owner_*`, ends unknown in just that way.

A write with conditions now goes only to an heir that has answered its own canvass. That can cost it a timeout when the owner is truly dead. Giving it to no heir would cost more. An edit that is turned down,
as for a wrong type, can still end so: edits are the writes of busy keys, which gain most from an heir, and they are seldom turned down.

**That was a real bug, and most likely not this failure's.** With it mended, the scenario failed again in the same way. All three puts had been sent 5.0 to 5.5 s after the cut, which a chance hiccup doesn't explain.
An entry node believes a route for 3 s, and had learned of the takeover at about 2 s. It then went by its table again, which names the deaf owner until the overlay drops it, at about 5.5 s.

| mend | `no_write_goes_back_to_a_deaf_owner` |
| --- | --- |
| Remember a route's takeover for 10 s | Fails. A write that the heir finished had taught its entry node no route, so the very next ones went to the old owner. |
| Also turn the route to an heir that has finished a write | Fails. There was no route to turn: members send none while they agree with the guess. |
| **Mark an owner whose write another has finished** | Passes. For 10 s, or until it replies to something, it gets a write only after answering a canvass. |
