# Nonces, introductions and narrow paths

## A repeated nonce

A node restored with its memory repeated AES-GCM counters under a live key, which gives away both texts and lets an eavesdropper forge.
The tests had restarted nodes, and a restart draws new keys. None had brought memory back.

| option | why not, or why |
| --- | --- |
| Random nonces | A restored kernel may repeat its random bytes too. |
| New keys after a gap on a clock | Some restores move neither clock. It is kept for peers of wire version 1, where nothing better is possible. |
| **AES-GCM-SIV** | A repeat shows only that two datagrams were the same. One key then serves a pair for good, so no key is derived for each session. |

A ring of three nodes of `720acaf` and three upgraded ones carried values of 100 bytes to 200 KB each way, through an upgrade and a pause.

## Introductions

At Tidewell's load most datagrams went to a peer that had been forgotten, with 242 bytes of credential and a signature check at each end.
Now a whole ring's peers fit in memory, for 30 idle minutes each. And the table already holds each member's key, address and boot, so the
transport gets a snapshot of it every few seconds, and a listed member opens with 24 bytes.

A place in the table is weaker than a credential: the thief of a node's key could gossip false members. Dropping credentials for
good would let that thief outlast being shut out. So they return with the first such notice, at one check for each pair.

`check` learned each node's invitation from the credential that came with its answer. No test ring was old enough to do without credentials, so this broke
unnoticed: in a ring of 31, a newcomer knew no invitation for 12, and `authority retire` would have refused. A node that is inspected is now asked for its credential first.

The 20,000 peers take about 4.5 MB (calculated). Keeping only two minutes of them would save about 3.5 MB, and cost a key agreement and 24 bytes on most exchanges.

## The roofline

A request and its reply of 600 bytes, both ends, on a busy machine: `cargo run --release -p ringkeep-net --example cost 192.0.2.1`, three runs.
The floors were measured on another day, with plain UDP and the bare primitives.

| exchange | CPU, µs | bytes | floor, µs |
| --- | --- | --- | --- |
| First contact, with credentials | 123 to 138 | 1,766 | |
| First contact, listed | 66 to 73 | 1,322 | 15, and two key agreements of about 25 |
| Warm | 19 to 24 | 1,274 | 15 for two sends, two reads and two wakeups, and 3 to seal and open |
| Warm, 32 in flight | 13 | 1,274 | 9 with batched calls, and 3 |
| 1 MiB each way, in a flow | 6,000 to 6,900 | 2,233,000 | TCP on loopback takes 1,800 |

A wakeup used to read the socket three times, twice to find it empty. It now reads up to eight datagrams in one call, and a short batch shows that none is left.

That is near the floor, and it is not what a volunteer pays. In a ring of 80 nodes at Tidewell's rate, a request took about 17 datagrams
and 1,950 µs: 110 µs a datagram, against 10 here. The profile was flat. The transport and its cipher took a tenth, and the kernel three tenths, mostly to
wake a thread whose caches had gone cold. Only fewer datagrams can halve that. With 200 nodes, where all peers stay warm, the median node sent 18.1 KB/s, and 18.0 at `720acaf`.

## Narrow paths

Datagrams of 1,400 bytes vanished on a path of 1,280 with no ICMP, while heartbeats passed. Every test network had an MTU of 1,500.
Datagrams now fit 1,280. For narrower paths, a padded probe to each peer would cost more than the traffic, since most peers are strangers.
Four spare bits report the longest datagram received instead, for nothing.

Three bad reports alone raised 1,808 false alarms in a ring of 20,000 that was overloaded. Waiting 1.5 s for four long pings, and giving no verdict
while the node's own socket was backed up, still left 6,342 in a later run, and blamed the MTU for a modem's queue of 2 s. Both were tests of time, and a
queue beats any of those. A full queue that counts bytes also drops long datagrams first, so it really does look narrow.

The proof now uses order alone. Long probes go between pairs of short ones that weigh as much, as probes of a flow, whose acknowledgement lists
exactly which arrived; 0.2.0 answers them too. "Every short one and no long one" has a chance of p^6 (1 - p)^14 under random loss, at most 5 in a million. A queue
with room for each pair had room for the long one. Sending short datagrams needs no proof, as it costs a few percent, so that begins after the three reports, a second sooner than before.

At first a node counted only its own findings towards blaming its link. Its peers often found out first and asked for short datagrams, so it
never had any, and said nothing. A peer's finding now counts too, but not a request from a peer that blames its own link, or the verdict would spread.
