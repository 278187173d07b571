# The table of sessions outgrew its six megabytes

- **Found by:** The project's test `a_full_table_holds_six_megabytes`, before any release.
- **Cause:** The fix for a copy in one home gave every peer two more fields.
- **Fix:** Few peers have a former run, so those are kept in a small table of their own.
