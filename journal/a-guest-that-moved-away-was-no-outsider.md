# A guest that moved away was no outsider

**Found by** an independent test of the rule for LAN addresses, on real processes. No release has it.

**How it showed.** Four unlabelled guests of one machine founded a ring, and one was moved to another site. Puts were rightly refused. When the first machine was then cut off, it acknowledged 100 of 100 alone.

**Cause.** Guests remember for good that they have met an outsider. A seat with a LAN address never counted as one, since it might be a housemate that had learned their router's new address first.

**Fix.** A node notes each housemate that it hears at another public address, until the two agree again. If that one is lost first, it counts as an outsider (`replica/outsiders.rs`).
A time limit was rejected: any that is short enough would stop an office for good whose machines learn slowly.

**Test.** `guests_stay_one_host_when_one_that_moved_away_is_lost`. The rule is not in the exhaustive check of hosts.

**Cost.** An office that loses a machine in the seconds in which its addresses differ needs `--host` labels before it takes writes again.

**Open.** The note is only in memory, so guests that all restart before they notice the loss forget it: `known_issue_guests_that_restart_forget_the_one_that_moved_away`. Storing the note is untried.
