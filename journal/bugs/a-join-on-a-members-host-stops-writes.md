# With two copies, a join on a member's host stops writes

- **Found by:** An independent test of the core, on real processes, in 3 of 3 runs.
- **How it shows:** A range of 120 MB takes 50 puts a second, and a node joins on the host of one of its two members. When the first copy ends, puts wait for 25 s, and over 600 are refused. No answer is wrong.
- **Cause:** A roster of two grows before it shrinks, so the host has two of three seats, and [writes wait](a-quorum-on-one-host.md). That fix brought this stop. The newcomer must pull all that it missed during its copy before the other can go.
- **Fix:** None was built, for lack of time. To let writes go on would again acknowledge some on one host. A quorum that must span two hosts is a new rule, and needs the model checker.
  To repeat the copy until little differs, before the newcomer is seated, would shorten the stop and needs no new rule.
- **Test:** `known_issue_with_two_copies_a_join_on_a_members_host_stops_writes`, in crates/sim/tests/known_issues.rs, marked as expected to fail.
