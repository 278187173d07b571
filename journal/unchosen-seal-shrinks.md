# A seal that nobody took is finished

- **Found by:** An independent test of quorums, on real processes.
- **How it shows:** Of five copies, two are cut off, and two others die about 5 s later. After the cut ends, the range can refuse requests until an operator comes, though three are up.
- **Cause:** The owner seals a smaller roster while it takes the two dead members for ready. A seal is always seen through, so the members that return finish it, into a roster that needs the dead.
- **Fix:** None was tried. The bug is open.
- **Test:** `known_issue_an_unchosen_seal_shrinks_a_roster_to_the_dead`, in crates/sim/tests/known_issues.rs, marked as expected to fail.
