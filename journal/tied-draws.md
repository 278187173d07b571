# A seed drew one number for several choices

**Found by** a review of the judges. Copies of one generator tied hidden nodes, lanes and keyed writes together. Each choice now has its own draw.

**Test.** `hidden_nodes_keys_lanes_and_edits_meet_in_every_way`.

**Left.** Seed 258 now refuses a fresh idempotency key after a crush, like a known group of seeds. It is not traced. `seeds.rs` expects exactly that failure, a mark that no second reader has checked. Remove it with the bug.
