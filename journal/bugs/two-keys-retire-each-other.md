# Two keys that retire each other by force

> Superseded by [Every retirement is stored first](../decisions/every-retirement-is-stored-first.md).

**Found by** reading.

**What holds.** Without `--now` the log orders the two: one command fails, and all nodes agree. `of_two_keys_that_retire_each_other_at_once_one_wins_on_every_node` shows it on real processes.

**What stays.** With `--now`, each node follows the one that it heard first.

**Why it has no fix.** `--now` takes effect with no quorum, so two sides of a cut can each accept one of the retirements. To agree, one side must give up the key that it kept.
But that side can't tell this history from one in which its key is the rightful one, and a thief signed the other a year later, on nodes that were kept from the ring. So nodes agree, or a retirement is final, and not both.
That holds for any judge, the log too, since the thief may reach a quorum first. We keep it final.

**Tried.** Letting the older key win made the nodes agree, and let a stolen key depose its replacement.
Retiring both was built too. A key that was retired long ago could then retire its replacement, which leaves the ring with no key for good: `a_retired_key_cannot_strike_back` failed.

Nor can a key that a thief added be told from the owner's. The command lists them.

**Tests.** `known_issue_nodes_agree_after_two_keys_*` and `a_retired_key_cannot_strike_back`, in crates/net/tests/transport/membership.rs.
