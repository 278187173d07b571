# A lone node that ran 0.3.0 after its raise stopped for good

**Found by** an earlier check of the upgrade's paths, and repeated on real processes.

**How it showed.** A lone node of 0.3.0 was upgraded, raised to three copies, and started once more under 0.3.0. Upgraded again, and with two newcomers, it refused all 20 of its keys.

**Cause.** That release takes a restarted only copy for an old disk once more copies are signed, and stores that verdict.

**Fix.** A node that serves alone with three copies signed marks its folder as of format 3, which 0.3.0 refuses by name before it changes anything.
To lift the stored verdict instead would also lift it from a backup that is truly old.

**Cost.** That node can't go back to 0.3.0. A folder that has already been through it still needs `ringkeep recover`.

**Test.** `a_lone_node_can_go_back_to_an_earlier_release_only_until_it_is_raised`.
