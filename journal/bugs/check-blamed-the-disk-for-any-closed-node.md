# `check` blamed the disk for any closed node

**Found by** an independent test of the operator's tools, in a ring whose relays had all been shut out.

**How it showed.** `check` said that each node with a closed port was short of disk space.

**Cause.** A node also closes for want of a relay, and near its traffic cap. Its record does not say why, and `check` guessed.

**Fix.** It blames the disk only for a node at its disk cap. Otherwise it names the three causes, and points to `ringkeep ring`, which prints the node's own words.

**Test.** `only_a_node_at_its_cap_is_said_to_be_short_of_disk_space`.

**Cost.** None.
