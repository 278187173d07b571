# A stale flow displaced a new one

**Found by** CI, where crates/net/tests/nat.sh failed at "the node follows a change with all its flows stale". It had passed in the runs before.

## How it showed

A member behind a forwarded port never came back after its router's address had changed. With many copies of the script side by side, 13 runs of 70 failed so, and ten more took 23 to 72 s, where the rest took under 20.

## The cause

The first guess, from reading, was that a housemate's datagrams hid the silence, so that the node never asked for its new address. The logs refuted that: in the failed run that was traced it had learned the address in 12 s.

The router's table showed the rest. It kept three flows for each peer, one for each address that it had had, and only the newest got out. After a move the node has peers open such a flow, and sends to wherever it *last* heard each from.
The peers still called the old address, so their next datagram came by the stale flow, and displaced the new one. Unless the node's new record got through in between, the peers held it dead and fell silent.
It then sent to their listening ports, by the oldest flow, which that kept alive. It had asked for new flows only once, so nothing ended this.

## The fix

- The probes that a node asks for after a move carry a nonce. The flow that one comes by is known to be new, and is used for the next 25 s, whatever else is heard.
- For ten minutes after a move, it asks each peer that it greets for such a probe. A node that hears nobody greets its peers, so a lost probe is made up for.

Older releases echo the nonce, so nothing is new on the wire. It costs a probe for each greeting in those ten minutes.

## The tests

`a_datagram_by_a_stale_flow_does_not_displace_the_flow_that_was_opened_after_a_move`, in crates/net, fails without the first rule. The script is unchanged. With both rules it passed that step 40 times of 40, each within 16 s.
The second rule was not measured alone.
