# The ports guessed when bytes came

**Found by** independent tests of the clients and of a recorded load, in seven forms.

| how it showed | the guess |
| --- | --- |
| A woken node began a write 13 s old, when the other port had over 128 new connections | Two turns of the runtime are enough to see every socket |
| A woken node refused the first 224 commands of a pipeline, and began the other 1,276 (two tests) | A short read means that nothing older is left |
| A `SET` on a busy shared connection began 41 s after it was sent | A client that gets answers has not given up on the rest |
| After a cut of 5 s, a stream of `SET`s was refused for ever | Bytes are as old as the last time that their socket was empty |
| A busy HTTP connection was refused every 9 s | The same |
| A steady stream of new connections was refused after 9 s | The same, of the port's queue |

The first three undid acknowledged writes. The refusals blamed the key's replicas.

## Cause

A whole queue had one date, inferred from the runtime's turns, short reads and answers. None of those says when a byte came.

## Fix

Only the kernel dates bytes (`crates/api/src/arrival.rs`). Four times a second the node reads its clock and then `FIONREAD` of each socket: bytes past
that count came later. A port's queue has no count, so its mark is 0 if `poll` finds it empty, and else the most that it can hold.

Marks alone are unsound, since what a full socket held back passes them as new. So an overdue backlog of 4 KiB or more stops its connection's dates until
a silence. A client that keeps none is disconnected. A smaller backlog has not closed the window, so one late command costs its client no reconnection.
A client that has not taken its replies is not disconnected: redis-py sends a whole pipeline first, and would block until its timeout and then send it all again.

Reads are dated when they are taken up. What is overdue is refused as that, with the new code `overdue`.

## Cost

- A pipeline is no longer dated by its latest answer. One with over 3 s of writes in the node's socket loses its tail, unapplied. A loader and a shared
  connection whose callers have given up send the same bytes, so no rule can serve one and refuse the other. Two tests of 60 and 200 dependent commands on one key,
  across an internet, ask for the opposite and still fail, now with the true reason.
- The Redis port's sockets are fixed at 128 KB, or the kernel would take in megabytes of `redis-cli --pipe` and make them overdue. One remote connection thus sends about 100 KB a round trip.
- Four system calls a second for each connection, and two more for each new one.

## What no node can see

A wait in the client's socket or library, while the node's own socket moves in time. It looks the same as a loader that has just read the next line of its file.
The kernel would tell the length of a local client's socket, but to count that would refuse `redis-cli --pipe`, which keeps 4 MB there, on any ring slower than 1.4 MB/s.

## Tests

In `crates/api/tests/deadlines.rs`: `what_a_full_socket_held_back_during_a_pause_is_refused_too`, `answers_to_the_start_of_a_pipeline_give_the_rest_no_more_time`,
`a_connection_that_is_never_empty_is_not_overdue` and `a_connection_that_fell_behind_is_served_again_after_a_silence_and_closed_if_it_keeps_none`.
In `arrival.rs`: `a_queue_that_is_never_empty_keeps_up_with_the_time`.
