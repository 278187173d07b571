# Open: two keys that retire each other by force

**Found by** reading.

**What holds.** Without `--now` the log orders the two: one command fails, and all nodes agree. `of_two_keys_that_retire_each_other_at_once_one_wins_on_every_node` shows it on real processes.

**What stays.** With `--now`, each node follows the one that it heard first. A retired key can sign its counter-retirement on any later day, and the bytes are the same. So any rule that
goes by the two notices alone, such as the older key or voiding both, lets some retired key strike back for ever. Letting the log decide needs the quorum whose loss `--now` is for. Neither was built.
Nor can a key that a thief added be told from the owner's. The command lists them.

**Test.** `known_issue_nodes_agree_after_two_keys_have_retired_each_other_by_force`, in crates/net/tests/transport/membership.rs.
