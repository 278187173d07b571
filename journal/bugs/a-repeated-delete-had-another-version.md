# A repeated delete had another version

A delete of a deleted key adds a note and no revision, but it left a new grave under its own ID. When the feed gave the first delete again, it had the same `revision` and another `version`.
A follower that compares them then failed by chance, as 0.4.1 does too.

Such a delete now keeps the grave, as a failed condition always did. One by another writer counts as a change, and has a new version and revision together.
