# Connections that moved were closed as hoarders

**Found by** an independent test of the clients, on real processes with no fault.

## How it showed

| load on one gateway | before | now |
| --- | --- | --- |
| 250 clients put 1 MB each, at 2.4 Mbit/s, for 35 s | None saved, about 2,290 cut off | 1,479 saved, none cut off |
| Eight threads read batches of 15 MB over one link of 100 Mbit/s, which has room for 25 in 40 s | 1 served | 21 served |

Those are single runs, the new ones on a crowded machine. In the first, 149 connections were still shed in all, presumably in the 10 s before the count began. That was not traced.

## The cause

From 64 MiB the port closed each connection that had held memory for 0.5 s, moving or not, and the oldest first. That is the one nearest its end. Its client asked again, which pushed out the next.
The tests had only clients that never read or never finish, and quick ones on loopback.

## The fix

A connection is closed only if in 0.5 s it has moved under a sixtieth of what it holds, which is too little to finish within the 30 s that any request has. Newcomers wait in line, or get 503, as the manual said.
HTTP/2 had a pace of its own, 256 KiB in 0.5 s, and now uses the same rule.

"Any byte counts" was weighed, and would let a client that trickles keep its memory. The bytes are the kernel's count of what crossed the line, since the node's own writes come in bursts of megabytes.

**It costs** nothing while memory is plentiful. When it is short, slow clients that keep pace may hold it for up to 30 s, and other large requests are refused meanwhile.

## The test

`a_connection_hoards_memory_only_if_it_moves_too_little_to_finish`, in crates/api/src/listener.rs. The tests of clients that never read are unchanged.
