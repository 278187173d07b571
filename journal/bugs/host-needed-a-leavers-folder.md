# `host` would not start once a leaver's folder was deleted

**Found by** an independent test of the operator's tools.

**Cause.** `leave` says that the folder may be deleted, but only that folder showed that the node had left. `host` took it for a node that had yet to join, and without `--invite` started none.
Without `--join` it also needed node 0, as the others' seed.

**Fix.** With no invitation, it passes over a node whose folder is gone, and says so, if a log or a later node shows that it has run. The seed is the first node that is left.

**Test.** `host_runs_the_rest_once_a_nodes_folder_is_deleted`.
