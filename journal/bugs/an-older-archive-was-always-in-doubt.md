# An older archive was always in doubt

**Found by** an independent test of the first fixes to `revert` (cd804251).

**How it showed.** With an archive that 0.4.0 had begun with `--all`, each `revert` doubted the whole ring and exited 4.

**Cause.** Its `reread` has no date, and was dated by its file, which each append makes newer.

**Fix.** The first save by this release notes how far the archive went, and when.

**Test.** `a_line_grows_no_younger_as_the_archive_goes_on`.
