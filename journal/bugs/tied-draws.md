# A seed drew one number for several choices

**Found by** a review of the judges. Copies of one generator tied hidden nodes, lanes and keyed writes together. Each choice now has its own draw.

**Test.** `hidden_nodes_keys_lanes_and_edits_meet_in_every_way`.

**Afterwards.** Seed 258 then refused a fresh idempotency key, and [the judge was at fault](a-judge-that-forgot-recoveries.md).
