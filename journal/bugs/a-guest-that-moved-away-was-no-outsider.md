# A guest that moved away was no outsider

> Superseded by [Private addresses part no hosts](../decisions/private-addresses-part-no-hosts.md).

**Found by** an independent test of the rule for LAN addresses, on real processes. No release has it.

**How it showed.** Four unlabelled guests of one machine founded a ring, and one was moved to another site. Puts were rightly refused. When the first machine was then cut off, it acknowledged 100 of 100 alone.

**Cause.** Guests remember for good that they have met an outsider. A seat with a LAN address never counted as one, since it might be a housemate that had learned their router's new address first.

**Fix.** A node notes each housemate that it hears at another public address, until the two agree again. If that one is lost first, it counts as an outsider (`replica/outsiders.rs`).
A time limit was rejected: any that is short enough would stop an office for good whose machines learn slowly.

**Test.** `guests_stay_one_host_when_one_that_moved_away_is_lost`. The rule is not in the exhaustive check of hosts.

**Cost.** An office that loses a machine in the seconds in which its addresses differ needs `--host` labels before it takes writes again.

## Guests that restarted forgot it

The note was at first only in memory. Guests that all restarted before they noticed the loss took writes alone, as the simulator showed.

**Fix.** The note is row 44 of `Meta`, which earlier releases ignore. After a restart, an owner refuses writes that rest on LAN addresses until it has heard each noted housemate. One that is unheard for ten minutes counts as lost.
To count it as lost at once was rejected: a power cut may give a router a new address, and a second would then stop the office for good.

**Tests.** `guests_that_restart_remember_the_one_that_moved_away` and `an_office_takes_writes_after_a_power_cut_that_came_while_its_addresses_differed`.

**What has no fix.** A guest that moves while it is off or cut off, or within a sync of the others' power cut, leaves no trace on their disks. They then hold and hear just what an office with one dead machine does, and that must serve.
