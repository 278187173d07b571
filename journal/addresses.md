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
