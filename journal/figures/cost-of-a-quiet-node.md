# The cost of a quiet node

## The problem

A test ring of 20,000 puts about 200 processes on 4 cores, each taking 3.4 requests a second at R = 7. Processor time decides whether
it fits ([collapse-at-scale.md](../bugs/collapse-at-scale.md)). A request is 17.5 datagrams, and each wakes a process whose caches are cold. The
same send and receive take 8 µs in a loop, and about 70 here. The profile is flat, so the gains are in fewer wakeups and less code touched.

Two runs of one binary differed by more than most changes did. So rings ran **side by side** on the same CPUs, each from
`ringkeep-load host --wan`, under `run --workload catalog` for 15 s. CPU is every thread's `schedstat`, the emulation's too, but not the generator's.

## Result

Two rings of 120 nodes on 6 CPUs of a shared virtual machine, three runs.

| | `90deafe` | `1980d61` |
| --- | --- | --- |
| CPU a request, µs | 3,249; 3,255; 3,023 | 2,509; 2,531; 2,370 |
| Context switches a request | 47 | 32 |
| CPU of an idle node, ms a second | 2.2; 2.5; 2.1 | 1.9; 2.3; 1.9 |
| CPU of a node's start and first 8 to 18 s, ms | 218; 236; 218 | 184; 206; 187 |
| Resident memory of one node, MiB | 18.5; 18.6; 19.0 | 15.8; 15.7; 15.4 |
| p99 of all requests, ms | 321; 323; 325 | 302; 317; 302 |

## Options

Four rings of 70 nodes on 4 CPUs, in one or two runs. Each row compares with a ring beside it.

| option | CPU a request | verdict |
| --- | --- | --- |
| One thread a machine holds the delays | 3,222 to 2,526 µs; 2,751 to 2,296 | **Kept** (0d6ed51) |
| Fat link-time optimization, at a fixed address and with no frame pointers | 2,296 to 2,082 | **Kept**, but not the fixed address, which gives up address randomization (1980d61). Its own share was not measured. A clean build went from about 85 s to 170. |
| No address randomization alone (`setarch -R`) | 2,526 to 2,443 | Too little for its price |
| Huge pages for the heap | 2,526 to 2,484 | 10 MiB more a node |
| A `timerfd` for the driver, in place of the runtime's timer | 2,296 to 2,325 | No gain, though an idle node woke 14 times a second and not 18 |

Holding datagrams at the receiver was not built: it wakes once for the arrival and once for the delay, which is no fewer. The line sends
from its own socket behind a label, and not from the node's. Holding a dead node's socket would keep its port taken.

Lines can also pass datagrams between machines in bundles (`--bundle-port`), for networks that spend CPU on each packet. Four lines with 50
nodes each gave gets of 135 ms at p50 and 298 at p99 that way. The saving on a real network was not measured here.

## What was left

- **First contacts.** One costs 162 µs over both ends, against 15 when warm (`cargo run --release -p ringkeep-net --example cost`). It is
  X25519 and one Ed25519 check on each side, both in assembly already, with no extra datagram. If every peer were a stranger, that would add
  about 1.2 ms a request (an estimate). Putting the check off until something is revoked would save about half, but would let a member mint nodes.
- **Memory with a table of 20,000.** An idle node of 500 takes 15.2 MiB, most of it the program's own pages, which a machine's nodes share. By the
  sizes of the types, 20,000 peers add 3.8 MB, and sessions with all of them 7 more. So such a node should start just under 20 MiB, and
  pass it as it meets the ring. Expiring sessions would cure that, but lets old datagrams be replayed sooner. Optimizing eight rarely
  used crates for size cut 0.5 MB of code, and no resident memory.

**Wrong guess:** that every wakeup costs the same. The runtime's spare timer wakeups come just before a real one, and warm the caches for it.
That is the likely reason why removing them saved nothing.
