# Addresses

Each fault came from taking one witness's view for the ring's. The tests had one family, one address a machine and a public seed.

| fault | cause | cure |
| --- | --- | --- |
| A newcomer announced IPv6 and listened on IPv4 | Its hello went wherever the resolver pointed first | It greets only in families that it listens on, and the seed says which the ring uses |
| A newcomer with a seed on its LAN was tested at its private address | The seed tested it itself | The seed names peers outside |
| It then never joined | The seed passed its LAN source address on, for the ring's answers | The transport shows the core a housemate's public address, and maps it back |
| A member with no forward said that all was well | Replies pass a NAT, and it was tested only once | A peer knocks from new ports every 30 s |
| A server with two addresses answered from the wrong one | The system chose the source | It answers from the one that was called |

**Two addresses in each record** would let a ring mix families. But an IPv4-only and an IPv6-only member still could not talk, and
any two may share a range. One family for a ring is simpler, and the odd node can say why it is out.

**Repeating the newcomer's test** would have cost a hello with every notice in it, and its datagram would have come through the
very flows that hide the fault. A knock is one datagram and one short connection, with no public-key work.

**An unreachable member** used to be told to run with `--gateway`, which refuses a folder that holds ranges. It now hands them over by itself, and
so is a gateway in all but name until the port opens. It waits three minutes, so that a router's restart moves no data.

The first version trusted a remembered address for 20 s, and then let any witness replace it. A seed on the LAN did so, and the node announced its private
address for a millisecond. Hearing any peer from outside now rules that out.

## Telling the true cause

A member behind a queue of 2 s was told to forward its TCP port and to raise its MTU. One whose UDP was throttled or blocked was told nothing. Every check
had one timeout and one conclusion, so any bad line ended in the wrong one.

A node now measures the line before it blames the port. The probes are those of a flow, so 0.2.0 answers them, and nothing new is on the wire.
The order matters, because faults imitate each other: a throttled line loses packets, and a queue times a connection out. So delay is judged first, then
rate, then loss, and the port last. Each takes the *best* of several peers, since one peer's bad line must not pass for this node's.

Testing every 30 s would have cost over 1 KB/s, more than all else that an idle node sends. So free signs set the test off: gaps in
peers' counters, lost pieces, a slow knock, and the rate that flows have found. A policer was missed twice on the way: its bucket swallowed a short burst whole, so only the second
half of a longer one now counts, and it never lowered the flows' rate for long, so their losses count too.

**A NAT that filters by address alone** lets a knock's datagram in from a new port, and the node was told that only TCP was closed. Asking a stranger to knock
would open the filter, and going through a third node would leave no proof that it had tried. But in a large ring strangers call all the time, so their
silence is evidence enough. In a small ring a node that has lost only its TCP forward is told to forward both, which does no harm but hands its ranges over meanwhile.
The first version accepted a stranger from the last 30 s, and so still gave the wrong advice once.

**A temporary IPv6 address** was announced because peers saw it as the source. One socket option makes the kernel prefer the stable one, where listing the interfaces would have needed
a guess at which to take.

**A UPnP mapping** now belongs to the process and not to its transport. A transport is replaced after a disk fault, and one that is still joining is dropped unclosed.
