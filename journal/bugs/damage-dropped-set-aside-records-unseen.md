# Damage dropped set-aside records unseen

It was a listed known issue. Salvage passes over rows that fail their checksum, and the node deletes the damaged store once replicas have repaired its ranges. Set-aside records have no replicas, so those that were hit went with no word.

If a store has ever set records aside, and salvage can't show that all of that table is unharmed, the node now warns, and keeps the damaged store. Its status says so until a person deletes it.
The damaged bytes themselves can't be brought back. After `set-aside --discard`, a later damage may leave such a folder needlessly.

The test is `a_damaged_store_stays_if_the_damage_may_have_hit_set_aside_records`.
