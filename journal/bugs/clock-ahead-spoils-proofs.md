# A clock that is ahead spoils void proofs

- **Found by:** An independent test of network paths, on real processes.
- **How it shows:** After one write through a node whose clock is far ahead, more puts end as unknown (504) when that key's owner dies. No answer is wrong.
- **Cause:** An owner raises its mark to that of any write, for the rest of its run. Its successor's proof then has a mark above every later attempt's, and voids none.
- **Fix:** None was tried. The bug is open. Any mark is safe, so an entry node could cap its own by the owner's wall clock, if `Outcome::Expired` carried that beside its reading.
- **Test:** `known_issue_one_write_from_a_clock_that_is_ahead_spoils_void_proofs`, in crates/sim/tests/known_issues.rs, marked as expected to fail.
