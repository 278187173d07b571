# `invite` and `recover` waited for each other

- **Found by** an independent test of the operator's tools.
- **It showed** with a key that was backed up straight after `init`, once most hosts were lost. `recover` wanted new hosts, and `invite` a quorum.
- **Cause:** To see that `--node` was of the key's ring, `invite` sent it an idle order. [An earlier fix](orders-through-a-node-that-is-cut-off.md) made orders need a quorum.
- **Fix:** It checks the signatures of the node's notices instead. Only a ring from before 0.3.0 that has had no notice is still sent the order.
- **Test:** `a_key_backup_of_the_first_day_learns_the_lineage_from_a_last_survivor`, in `crates/cli/tests/node/invitations.rs`.
- **Still open, not attempted:** A last survivor that was off during `raise-replicas` or `authority add` refuses the invitations that rest on those. They would have to carry the notices.
  The test is `known_issue_a_last_survivor_that_missed_a_raise_*`, in `crates/net/tests/transport/membership.rs`.
