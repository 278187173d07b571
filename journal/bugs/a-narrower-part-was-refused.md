# `--since` refused a part within the earlier export's

**Found by** an independent test of the operator's tools: 3/4 after 2/2.

**Cause.** The ends of parts are rounded, so 3/4 starts one ID before 2/2.

**Fix.** Parts are compared as fractions. Their ends stay as released.

**Test.** `a_part_covers_its_own_parts_and_no_others`.
