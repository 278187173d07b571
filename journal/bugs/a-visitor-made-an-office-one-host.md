# One visit from outside made an office's machines one host

**Found by** an independent test of peers, on real processes.

**How it showed.** Seven machines on one LAN held seven copies. A gateway from outside read keys for 5 s. From then on every put was
refused, and every range had three copies. When three machines died, 30 to 58 of 100 records were lost.

**Cause.** Each node that answered the gateway took its router's address, and nodes at one address are one host. An owner then dropped
every doubled seat at once, so that writes could go on, although on one host they could not.

**Fix.**

- A node that a roster counts as a host at a private address, beside another such, keeps that address in its profile when it learns a
  public one, and is told apart by it. `state.json` keeps it for that machine.
- A sound doubled seat is not dropped if the rest would be on too few hosts to take writes. It waits for its replacement.
- Nodes behind the same router, and those that still have a private address, call such a node on the LAN.

**A wrong guess.** The first two were thought enough. The case then kept its copies, and failed 17 of 100 puts: two machines had not met
the gateway, and called the other five at the address of a router that has no hairpin.

**A bug of the fix,** found by an independent test of it. The LAN address was called in place of the announced one for good, so an
office that DHCP renumbered after a power cut never formed again. A peer is now called where it was last heard from, and both ways while
it is silent: `a_stale_lan_address_hides_no_other_way`. The record still keeps the old address, as the mark of its host.

**Not done.** To ignore addresses would count one machine's containers apart. To ignore a gateway's word would leave the same fault
to the first member from outside.

**Tests.** The offices in `crates/sim/tests/hosts.rs` and `crates/net/tests/addresses.sh`, and
`members_that_come_to_count_as_too_few_hosts_keep_their_copies`.

**What stays.** A machine that joins the office with the public address already known is one host with the others, as documented. Where
three hosts remain, a doubled seat still [goes before its replacement has the records](moved-homes-lost-copies.md).
