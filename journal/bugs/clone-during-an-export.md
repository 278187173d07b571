# A disk that was cloned during an export freed the changes' base

**Found by** reading.

**How it showed.** With the clone mounted, `export` replaced the base.

**Cause.** The token was renewed only as the export began, so the clone had it, and not the changes.

**Fix.** It is renewed at the end too.

**Test.** `a_clone_from_during_an_export_does_not_answer_for_its_disk`.
