# A merge passed for a recovery

An independent test of the operator's tools turned a node off for 10 s beside a range that had once been recovered. It came back, set its own range aside, and could not leave.

Its range had merged with the next, and a merged roster takes the higher `recovered_at`. The node took any change of that for a recovery that it had missed.
A merged roster now also lists the spans that have the mark only through a merge, each with its own latest recovery. Records are set aside only where that has changed.

The list is a new optional field of rosters, on the wire and on disk: up to four spans of about 45 bytes, and only beside a recovery. Without it a span counts as recovered, as before, which keeps too much and loses nothing.
That still happens past four spans, and where an earlier release passes the roster on. Followers are still sent such a span again, and its salvaged records are still set aside.

Never merging such ranges would have needed no field, but leaves them in pieces for good. The test is `a_range_that_only_merged_with_a_recovered_one_is_not_set_aside`.
