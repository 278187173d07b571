# Notices were sent as a whole list

**Found by** an independent test of access control, on real processes.

**How it showed.** With 1,000 notices the idle seed of 20 nodes sent 80 KB/s, and one more notice cost each node 500 KB.

**Cause.** Every welcome carried the whole list. So did every push of news, and every answer to a digest that differed, from the node that was behind too.

**Fix.** News is pushed alone. A node remembers each digest that its list has had, and sends a peer with one of those only what came after, in a welcome too.
To a digest that it doesn't know it answers with a ping, so that a peer that is ahead does the same. The whole list goes only if they still differ after 2 s.

**Cost.** One optional field in a hello. Lists that have forked meet 2 s later. A newcomer, and a caller of 0.2.0, still get the whole list.

**Test.** `neither_a_hello_nor_one_more_notice_costs_the_whole_list`, in crates/net/tests/transport/membership.rs.
