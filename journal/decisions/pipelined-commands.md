# Pipelined commands

A connection's commands must take effect in order on each key. Running them one at a time would cost a
round trip each, about 7 a second across the internet. So each key has a lane, and lanes run together
(`crates/api/src/sequencer.rs`). HTTP batches use the same code.

## Gets of one key

The first plan let consecutive gets of a key run together, since neither changes anything. That is wrong
when another client writes: the second get can reach its replicas first, and the connection sees the new
value and then the old. `overlapping_gets_never_go_back_in_time` shows it as soon as the re-read below is
switched off.

Making the second get wait would add up to a round trip on exactly the hottest keys. Instead they overlap,
and if the later one found a different version it is read again, once for all the gets queued behind it.

## Merging

Of plain puts to one key that wait next to each other, only the last is sent: nobody could have seen the
others. Waiting gets share one read. Measured by switching the merge off in a scratch build, on three
nodes with R = 3, with `redis-benchmark -c 1 -P 64` on one key, three alternating runs on a busy AMD EPYC VM:

| requests a second | merged | not merged |
| --- | --- | --- |
| `SET`, 500 bytes | 16,200; 24,200; 30,500 | 700; 620; 820 |
| `GET` | 119,000; 111,000; 174,000 | 112,000; 82,000; 215,000 |

Merging gets showed no gain above the noise. It stays because the re-read needs it anyway.

The ports' thread spent 3.6 and 4.0 µs of CPU on each get in two runs of
`redis-benchmark -t get -r 100000 -P 64 -c 8`. At 50,000 mixed requests a second over 324 connections,
where batches are short, it spent 9 to 14 µs, of 55 to 66 µs for all the ring's threads.

## Gets between puts, and increments

A hundred pairs of `SET` and `GET` on one key took 200 round trips, and an idle ring refused most as overdue. More time would let late writes land, so they had to take fewer.
A get that waits behind a plain put which has not begun now joins it, and is answered with that put's value once the run's last put is saved (`merged.rs`). Increments of one sign are added up, and each is told its own sum.

| the merged write | its gets, or increments |
| --- | --- |
| Is refused | They are read after all. |
| Ends unknown | Those after the last put are read. The others are refused, as a read could find a later put's value. |
| Overflows | They run one by one. |

`SADD` does not merge, as the owner's answer does not say which members were new. A read and then a write on that version would do, and is not built.

## Large sets

A connection that had gone through 64 KiB of sets woke itself and yielded. But the runtime polls sockets only every 1,024 tasks, so other clients were not seen.
It now yields until they have been polled, and such connections take one turn at a time between them. Beside 20 pipelines of `SMEMBERS` on 50,000 members, another client made 1,633 gets in 6 s
against 6, and its worst wait was 38 ms against 1,481 (one run each).

## Memory

A get's size is unknown until it is answered, so a window of 1,024 gets could be a gigabyte. The window
follows the size of recent values, and all connections draw on one pool of 128 MiB.

At first an empty pool just refused. The fault suite's `slow-clients` showed the flaw: 50 clients that never
read and 50 stalled uploads emptied it, and a well-behaved client was refused a 1 MiB value. Now, from
96 MiB, connections that have sat on memory for half a second are closed.

## MULTI

redis-py wraps every pipeline in `MULTI` by default, and sends it whole before reading. Refusing `MULTI`
alone would run the queued commands one by one and then report failure. So everything up to `EXEC` is refused.
