# Tables stay wrong after a large loss or a restart of all

- **Found by:** The overlay's [stories of absence](cheap-absence.md#large-losses).
- **How it shows:** Of 400 nodes, 30 s after two thirds are lost every survivor has a wrong table. After all restart, over half have.
- **Cause:** Survivors take themselves for the smaller side of a cut, and keep their tables. Restarted nodes rebuild theirs from each other.
- **Fix:** There was no time to try one. The bug is open.
- **Test:** The two `known_issue_tables_stay_wrong_*`, in crates/core/src/ring/tests/known_issues.rs, marked as expected to fail.
