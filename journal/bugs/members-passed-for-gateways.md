# After a power cut, members passed for gateways

## How it showed

An independent test of outages killed all of 100 real nodes, on lines of 1 Mbit/s, and started them again. Nodes that said they were ready refused writes until second 21 to 25, where 0.4.1 stopped by second 6.

## The cause

A member pushes each change of its timeline to the gateways that have lately asked it the time. It took any asker that its table lacked for a gateway, and after a power cut tables are nearly empty.
So each change went to up to 64 members, changed theirs, and was pushed on. That test counted 870 such messages from each node in 15 s, in the heartbeats' own queue, so the ring formed late.

## The fix

`TimeCheck::Ask` has an optional `is_gateway`, which costs a byte or two. The old guess is left only for a node of an earlier release, which doesn't say. The pushes take at most an eighth of the line.
`after_a_power_cut_no_member_is_told_the_time_unasked` fails without it.

## Left

In five runs of that test, the last failure came in second 12, 12, 14, 15 and 17. The last of those is one write, and misses the promised 15 s.
Tables take that long to be rebuilt from each other: some had 72 of the 100 nodes in second 14. A node is ready after 15 s with any table, or after 5 s alone, and refuses writes whose members it has only just met.
That last step is read, not traced, and no fix was tried. It is `known_issue_a_ready_node_refuses_writes_after_a_power_cut`.
