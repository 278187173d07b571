# Many connections' questions about one set took no turns

**Found by** a reading of [an earlier entry's](a-large-set-held-up-its-node.md) leftovers, and shown by an independent test of the ports, on real processes.

**How it showed.** 100 connections each sent `SSCAN` with a costly pattern, of one set of 500 KB. A get of another key waited 4.6 to 5.3 s. The suspected form, with `SMEMBERS`, did not show on a release build: 0.28 s at most.

**Cause.** A connection stood back only after its long answer. Gets of one key end together, so all 100 did their work before any socket was polled. A turn also counted the set's bytes, and not the matching.

**Fix.** An answer whose question would overrun the turn is put off until the connection has been through the turnstile. The turn counts the most steps that the question can take.

**Test.** `many_connections_take_turns_with_their_questions_about_one_set`, which goes by the thread's own processor time.

**Left.** `GET /v1/sets/` takes no turn. It walks a set once, with no pattern.
