# Deletes behind a cut were lost unnamed

A review of the stated limits found no argument for this one. Old members that served behind a cut set their puts aside when they heard of a recovery, and dropped their graves.

They now set graves aside too, and `set-aside` names those keys on standard error. They are not among its lines, as an import would then delete what the ring has stored since.
A range with no trails has no graves, so its deletes are still not named. The `set-aside` of 0.4.0 does not know such rows from records, so use this release's.

The test is `a_delete_that_old_members_took_behind_a_cut_is_set_aside`.
