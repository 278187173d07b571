# One machine's guests stayed three hosts

> Superseded by [Private addresses part no hosts](../decisions/private-addresses-part-no-hosts.md).

**Found by** an independent test of the fix for [a visitor to an office](a-visitor-made-an-office-one-host.md), on real processes. No release has it.

**How it showed.** A ring began as three unlabelled guests on one machine's bridge, and three other machines joined. `check` passed. The
first machine was cut off, acknowledged 51 to 75 of 100 puts, and died with them.

**Cause.** Nodes that had been seated at private addresses were told apart by them for good. No record tells a bridge's guests from an office's machines.

**Fix.** LAN addresses tell hosts apart only among nodes that have at most one public address between them (`placement::spans_sites`).
Placement, the count of a roster's hosts and `check` all go by that. A gateway has no seat, so its visit still changes nothing.
A successor list reaches past such nodes. One of them loses its seat only to a replacement, or once the rest are on three hosts.

**A failed attempt.** The first version still took writes on two guests and one outsider: the exception for an excused member's last
address compared seats by the looser rule. It also went down to three copies on two hosts, as it spared only members that were ready.

**Tests.** `guests_at_one_public_address_are_one_host_once_a_member_is_elsewhere` in `crates/sim/tests/hosts.rs`, which fails without the fix, and
`lan_addresses_part_no_hosts_beside_a_node_elsewhere_however_far_along_it_is`.

**Cost.** An unlabelled office with one member outside is two hosts, and refuses writes until it has labels or a third, as in 0.4.0.

**During the outsider's copy.** A range whose seats were all still on the guests went on taking writes, as it judged by its roster alone. It now
looks at its owner's successors too, and refuses from the moment that one is at another public address: `guests_take_no_write_alone_while_a_member_elsewhere_waits_for_its_copy`.
So an unlabelled office that outsiders join takes no writes until its ranges are on three hosts, as in 0.4.0.

**What has no fix.** Until a member at another public address has joined their ring, three guests with their own machine IDs and private addresses send and receive the same
bytes as three machines of an office, which must serve. Only `--host` tells them apart. The same goes for members at private addresses over a VPN, which look like more of the office.
