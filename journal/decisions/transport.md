# The transport

## The problem

Each of 20,000 nodes sends a few requests a second to replicas all over the ring, so almost every
message goes to a stranger. The target for a get's p99 is 350 ms against a floor of 293, which leaves
no room for a handshake. A test ring of that size also puts about 1,200 first contacts a second on
each core (an estimate), so their CPU and memory decide how large a ring can be run.

## Sealed datagrams against QUIC

Both carried a 600-byte request and reply between every pair of 100 nodes, on one thread over
loopback. QUIC was quinn 0.11.12 with mutual TLS, Ed25519 certificates, no resumption and its
unreliable datagrams. The figures sum both ends, and are medians of three alternating runs on a busy,
shared AMD EPYC virtual machine, where CPU times varied by up to 60%.

| | sealed datagrams | QUIC |
| --- | --- | --- |
| first contact: CPU | 287 µs | 1,630 µs |
| first contact: datagrams, bytes | 2, 1,774 | 13, 7,475 |
| memory kept for a pair | 1.0 KB | 87 KB |
| warm: CPU | 30 µs | 108 µs |
| warm: datagrams, bytes | 2, 1,290 | 3, 1,313 |
| warm, 32 in flight: CPU | 3.1 µs | 10.6 µs |

The last row flatters sealed datagrams, which may be 60,000 bytes on loopback while QUIC's were 1,400.
QUIC also needs a round trip before a stranger's data; loopback does not show that. The comparison is
commit `fbc0156`, removed in `dba8a08`.

Sealed datagrams won. The price is no forward secrecy, and replays, addresses and fragments to get
right ourselves (`docs/internals/cryptography.md`). Noise IK was not built: an earlier estimate put it at 500 µs for
a first contact before certificates, and its first message can be replayed just the same.

## Who is a member

The first plan was a chain of signatures alone: authority, invitation, node. It can't keep two rules
at once, that a revoked or expired invitation admits nobody new and that its members stay. The
invitation's holder signs the node's key, so can put any date on it, and a stranger can't tell an old
member from a new one.

| option | why not, or why |
| --- | --- |
| The revocation lists the members so far | Needs a census, drops whoever is offline, and does nothing for expiry. |
| The seed countersigns | Checking that needs the seed's chain, and its seed's, without end. |
| A ring-wide secret alone, given at admission | Saves 168 bytes and a signature check, but any node's folder could make new nodes for ever, so no node could be shut out. |
| **Both the chain and the secret** | Knowing the secret is the proof of having been admitted. Only the seed reads a clock, and only once. |

The secret also gives a cheap filter: outsiders' datagrams fail an HMAC before any public-key work.

Not checking the credential on a reply would save one of the two signature checks in a first contact.
It was left in, because a shut-out node could then get back in by having a new key gossiped.

## When the receiver has forgotten

The obvious cure is for the sender to keep recent datagrams and send them again. That copies every
datagram to serve a rare case. Instead the receiver keeps the one that it can't open, and asks for an
introduction. The same exchange with a cookie proves a source address, so restarts, eviction, NATs and
forged sources share one mechanism.

Checking every stranger's address that way would have brought the round trip back. So an introduction
names the sender's address, and a source that matches is taken at its word.

## Smaller choices

- **Hello goes over TCP.** Its reply carries every notice, and over UDP that would be an amplifier.
- **Streams use the same sealing, not TLS.** One identity serves both paths, and data leaves a round
  trip sooner.
- **Over TCP, copying has its own connection.** ([Flows](bulk-transport.md) have since replaced it between upgraded nodes.) Priority within one would still leave a request behind whatever
  the kernel had buffered.
- **Shutting out is a second notice, not a timer after the first.** A timer could cut off a node that
  was unable to leave, and take a range's quorum with it.
- **igd-next, not portmapper.** A node needs the same outside port for UDP and TCP, and portmapper
  falls back to any free one. The loss is NAT-PMP and PCP.

## Following a router's address

The first version waited for two peers to report a new source address on its datagrams. The NAT test
passed once and then failed: the node still used the old address 90 s after the change. The router's
connection table showed why. Linux drops the flows that it masqueraded when its address goes, but keeps
those that peers had opened to a forwarded port, and the node's own traffic kept them alive at the old
address. In two of four further runs, too few flows were fresh to give two witnesses within 12 s.

Now a dissenting peer or 5 s of silence makes the node ask over TCP, where every connection is a new
flow. After a move it has a few peers send to the new address, and for ten minutes sends along the
flows that peers open. The test gained the worst case, with every flow stale, and passed six runs of six.

## What else was wrong at first

These were found by reading the code, not by a failure.

- Links were named by the peer's key. A peer behind a NAT has two addresses, its advertised one and
  the source of its datagrams, and sending to each in turn would have thrown the queue away each time.
- A founder learned its address from the one that a caller said it had dialled. Credentials are
  public, so anyone could have said that. It now uses the connection's local address.
- Accepted connections shared one limit, so idle strangers could have kept members out. The oldest
  stranger now makes way.

## A copy on a full uplink

A handoff of 100,000 keys took 56 s on loopback, but often over its 65 s on the emulated internet. Loss and round trips were the
first suspects. Counters sampled every 2 s showed a steady 845 KB of records a second instead, with 6% of the owner's 10 Mbit/s uplink
unused. Each write's six datagrams hold a copy's next slice back, and the upload cap forgot all but 5 ms of that delay.

A flat 50 ms of credit would let an idle node burst past its cap. So credit is earned only while a frame waits, up to 50 ms (c35ec0c).

| `bench t11 --wan`, on a busy machine | seconds | longest wait, ms |
| --- | --- | --- |
| Before | 63.3; 64.7; 65.8; 66.7; 67.3 | 1,259 |
| After | 58.6; 61.0; 63.1; 63.3 | 1,192 |

The last two runs before and the last one after ran side by side. The uplink is now full. What still varies is the end: one run sent
nothing for its last 3 s or so, probably because a lost acknowledgement waits 5 s for its timeout. That was left.
