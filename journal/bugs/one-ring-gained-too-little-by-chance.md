# A test of central orderers failed by chance

**Found by** CI, after changes to the protocol had drawn the simulator's dice anew.

**How it showed.** `a_live_ring_passes_to_central_orderers_*` demands that writes get 5% quicker. They got 3.7% quicker.

**Cause.** It measured one ring of 24 nodes in random regions. On the same build, 21 of 24 reshuffles passed, and one of the others gained nothing. At d35f627d, before those changes, 20 of 25 passed, and one got slower.

**Fix.** The same 5% is demanded of six rings together, the first of which is the old one. A second reader found that weaker, so four of them must also meet it alone. Each must move some orderer, fail no write, and come to rest.
That reader also asked that no ring get slower, which the earlier build would fail too.
