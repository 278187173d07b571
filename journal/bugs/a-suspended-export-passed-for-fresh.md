# A suspended export passed for fresh

**Found by** a tester's reading.

**How it showed.** An export that stood for hours under Ctrl-Z, and then failed, was resumed, though the rule of one hour should discard it.

**Cause.** All the time that its process lived counted as work.

**Fix.** At most 15 minutes count between two saves of its progress.

**Test.** `an_export_that_was_suspended_for_hours_starts_over`.
