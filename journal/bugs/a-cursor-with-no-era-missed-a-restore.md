# A cursor with no era missed a restore

Nodes of 0.4.0 made cursors that name no era, and such a cursor outlasted a restore of a whole range from backups. The report that led to the end of mixing with 0.4.0 listed this as going with those nodes.
That was wrong: a follower can keep its cursor in a file through the upgrade. It showed when the list of known issues was first held to the expected failures by a test.

While 0.4.0 still made such cursors, refusing them would have sent every span whole at every poll. Now none is made, so a cursor with no era is sent its spans whole, once.
The name of an only member's run in `recovered_at` served only those cursors, and is gone. `a_cursor_with_no_era_misses_no_restore` was the expected failure.
