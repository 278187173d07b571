# A newcomer waited so long for lost pulls that it went on with half a table

**Found by** the simulator, in seed 91003319 at 93bbd6b5. A node joined a ring of seven during an overload. It said that it was ready 19 s later, and refused seven writes.

**Cause.** Its peers' full lines dropped their answers to its pulls. Each lane of pulls backs off to eight timeouts, and the overload had made a timeout about 1 s.
So it waited 5 s and then 7.5 s, most of that on idle lines. After 15 s any table does for a first one. This one lacked four nodes, which were then strangers, so writes to their ranges had no time.

**Fix.** Until a node has its first table, it backs off to 2 s at most, or two timeouts if that is more. Mending a table backs off as before, since that keeps a large ring from feeding its own overload.

**Test.** `a_newcomer_whose_pulls_go_unanswered_keeps_asking_for_its_first_table`. Its longest gap was 3.5 s before.

**Cost.** Up to two pulls a second from a newcomer whose pulls go unanswered, where there was half of one.

**What is left.** A node still goes on after 15 s, and [may then refuse writes](../../docs/known-issues.md#stopped-service).
