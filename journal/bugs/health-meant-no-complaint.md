# `check`, `ring` and `recover` passed while a range was down

**Found by** an independent test of recovery, in seven forms.

**How it showed.** They exited 0 for a range that only a replaced member had; for a quorum with no records, one time in six; for up to 13 s after three of five
members died; and after a recovery on two hosts, which refused every get. `check` said "on 5 hosts" of a range on four. `raise-replicas 3` on two hosts stopped
every write, and nothing said so. With one member of 0.2.0, `recover --intact` refused and gave no reason.

**Cause.** A range counted as lost only while some member called itself stuck. `ring` had a second count, by votes, with other gaps. The full count of hosts
was whatever placement could reach.

**Fix.** One judge, `census/` in the core, which the simulator runs too. A span is served only if its newest roster is serving, the members that answered are a quorum,
and one of them or a witness has the records. A status now says whether each copy is hollow, blank, sealed or superseded, and whether its owner refuses writes.
Hosts are counted against R or the live hosts. `raise-replicas` refuses to stop writes. A member of 0.2.0 that can't vouch for its disk is named for an upgrade:
judging by the upgraded members alone would be wrong, as that release doesn't say when its disk was emptied.

**Cost.** A walk is no snapshot, so a moving range can look lost. Its seats get a second look, and a false alarm is harmless to `recover`, whose agent calls the roll.
`ring` exits 4 in a new ring that has under three hosts. `check` exits 4 while full nodes keep a range short of copies.

**Tests.** `a_span_is_served_only_on_proof` and its neighbours in crates/api/src/check/tests.rs; `a_quorum_in_which_nobody_has_the_records_shows_as_lost_and_is_recovered` in
crates/sim/tests/rosters.rs; and in crates/cli/tests/node/recovery.rs, `a_recovery_on_two_hosts_says_that_it_serves_nothing`.
