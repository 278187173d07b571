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
It is `known_issue_a_ready_node_refuses_writes_after_a_power_cut`.

### Traced

That guess was wrong. In the story, the nodes that refuse are ready after 7 to 12 s, with 30 to 80 of the 100 in their tables. A node that has been refused ten pulls in a row takes scraps, and waits for its table to stop growing.
But it then serves those scraps as whole. A node that pulls from it before its own tenth refusal takes them for the ring. A quarter of the nodes did.

I tried an answer that says that it is made of scraps. Each row has three seeds, and a put through each ready node every second until second 20.

| change | nodes ready at 12 s; 14 s; 16 s | puts saved | refused |
| --- | --- | --- | --- |
| None | 18 to 25; 20 to 26; 93 to 95 | 558 to 574 | 22 to 40 |
| The answer says so | 0; 0; 88 to 94 | 455 to 463 | 0 |
| And scraps after four refusals | 0 to 1; 2 to 19; 92 to 98 | 473 to 545 | 0 to 2 |
| And whole after two barren rounds, not four | 0 to 7; 15 to 73; 98 to 100 | 506 to 662 | 0 to 2 |

None was kept. The second row ends the refusals by ready nodes only because no node takes a write for 15 s, so fewer are saved. The last is the one to go on with, but it also changes how tables fill in a storm of joins, which was not tried.
