# A spare node ended the example index

**Found by** an independent test of followers in a mixed ring.

**How it showed.** Two members paused for 15 s. examples/search.py turned to its spare, a gateway of 0.3.0, got 404 and exited.

**Cause.** The fix for a cut-off node made any lag turn to the next node, and any refusal was still fatal.

**Fix.** Once a node has served, a refusal by one that never has only moves on.

**Test.** tests/test_spare_nodes.py.
