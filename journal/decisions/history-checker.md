# Checking hot keys for linearizability

## The problem

Under `catalog`, one key takes about 5% of all gets. At full size that is millions of operations on one key, hundreds of them
in flight at once. porcupine-rs searches orders, which is exponential in the overlap, and it keeps a bit set as long as the
history for each state that it visits. So splitting by key is not enough.

## Options

Simulated histories of one correct register, 1% of outcomes unknown (`simulate` in `crates/load/src/check/tests.rs`), in the
dev profile on a 32-core VM that was fully busy with other work. The last column is the mean of five seeds, all decided, and
includes making the history.

| workload | in flight | porcupine alone, 2,000 operations | order first, 200,000 operations |
| --- | --- | --- | --- |
| `contended` | 10 | 0.21 s | 0.23 s |
| `contended` | 50 | no answer in 3 s | 0.33 s |
| `contended` | 2,000 | no answer in 3 s | 0.27 s |
| `conditional` | 10 | 0.49 s | 0.32 s |
| `conditional` | 50 | no answer in 3 s | 0.23 s |
| `conditional` | 2,000 | no answer in 3 s | 0.46 s |

Two other ways were weighed and not built. Cutting the history at quiet moments fails because a hot key has none, and one write
of unknown outcome stays open for ever. A polynomial test for registers with unique values doesn't cover deletes, which all write
the same "absent", or conditional writes.

## The choice

A heuristic proposes and is never trusted. It sweeps through time and places each write as late as it can. A pass needs its order
to keep to real time and to be replayed by porcupine. A violation needs porcupine to reject a part of the history, cut down only in
ways that keep a correct history correct. With neither, the key is undecided and the check fails. The sweep's bugs therefore cost
false alarms, never false passes. A test compares the whole scheme with a plain search on 3,000 small histories.

## What went wrong

Each of these showed up as "undecided", as intended.

- A read of the preloaded value that returned after the first overwrite had no writer to look for.
- A put-if-absent was placed at once when the key was absent, although a pending delete had to come first. Going back and choosing at
  random didn't help, since that had not been a choice.
- For a planted stale read, the sweep stuck at an innocent read of absence. The evidence now also tries the value that was in the way.

## Lost machines

Streaming records to collectors is not enough: a destroyed machine has sent writes whose records never left it, and other clients read
them, which looks like a value that nobody wrote. Announcing each write first would add a round trip to the load. A generator's schedule
follows from its seed instead, so the checker replays it and counts the unrecorded writes near its end as unknown. In a rehearsal on one
machine with nine generators, one of them killed at 200 requests a second, that added 231 writes.

## On real histories

Against one Valkey 9.1 server on the same busy VM, six generator threads offered 500,000 requests a second for 5 s on 1.4 cores, at
most 11 ms behind schedule. Those 2.5 million operations were checked in 1.4 s. A `conditional` run of 250,000 operations, nearly all on
five keys, took 0.5 s.
