# `revert` covered only its archive's prefix, and did not say so

**Found by** an independent test of the operator's tools. It mended the books, left the authors, and exited 0.

**Cause.** It took the longer of the archive's prefix and the user's.

**Fix.** It still reverts what it can, but names the prefix and exits 4 unless `--prefix` asked for no more. `history` of a key outside the prefix says so too.

**Test.** `test_revert_says_that_its_archive_follows_fewer_keys`. Two tests that relied on the archive's prefix now pass it.
