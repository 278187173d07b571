# A labelled node and an unlabelled one were two hosts on one machine

**Found by** an independent test of peers, on real processes.

**How it showed.** A machine ran the package's node, and a container with `--host`, as the guide says. `check` counted four hosts on
three machines. Cut off, that machine acknowledged 43 to 87 of 100 puts, and they were lost with it.

**Cause.** Only labels were compared once either node had one, and a labelled node published no machine ID. The rule was also written
three times: for pairs, for counting, and in `check`'s trial of each host's loss, which went by name alone.

**Fix.** `types/host.rs` has the one rule: only two labels outweigh a machine ID or an address. A labelled node publishes its machine ID
in its profile. A range that has such a pair mends itself, as after any change of label. The rule is not transitive: a node without a
label can share a host with two labels. Placement has it give way to them, or its arrival would take a host from the ring.

**Tests.** `a_machine_with_a_labelled_node_and_an_unlabelled_one_holds_each_record_once` in `crates/sim/tests/hosts.rs`, those of
`placement/hosts.rs`, and `a_node_without_a_label_goes_with_the_host_at_its_address` for `check`.

**Cost.** About ten bytes in a labelled node's record. A ring that had its third host only by the mistake refuses writes until it has a
real one. An owner of an earlier release goes by the old rule, and a labelled node of one is matched by its address alone.

An independent test of the fix found a further cost. Labelled clones of an unlabelled machine have its machine ID, so after the upgrade it
counts as no host beside them, and a ring of just those three refuses writes until it has a label too. Its records can't be told from
those of a machine with two containers, so this stays on the safe side.
