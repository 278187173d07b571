# A router's new address stopped an office

> Superseded by [Private addresses part no hosts](../decisions/private-addresses-part-no-hosts.md).

**Found by** an independent test of [the rule for LAN addresses](guests-of-one-machine-stayed-apart.md), on real processes. No release has it.

**How it showed.** One of three unlabelled machines was dead when their router got a new public address. The other two refused every write from then on.

**Cause.** The dead seat's last address passed for a second site, beside which LAN addresses part no hosts.

**Fix.** An excused seat counts as no site.

**Test.** `an_office_with_a_dead_machine_takes_writes_once_its_router_has_a_new_address`.

**What stays.** While some live machines have learned the new address and others have not, they look like two sites. Writes are refused until all have, and a range may go down to three copies meanwhile. `known_issue_an_office_refuses_writes_*` shows it.
To count all nodes with LAN addresses as one site would mend that, but would keep three guests apart for good after a fourth had moved away.
