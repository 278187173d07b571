# A restart behind a full modem stopped the ring's writes

**Found by** three simulated seeds, and then on real processes. One node of eight restarted with 1.2 s of queue in its modem. Then 112 of 470 puts through the other nodes were refused, within 15 s.

**Cause.** There were two.

1. A poll waits 1 s for its answers, and all of this node's took longer. So the first ended the poll, and the node broke the time for want of vouchers.
2. The news waited in the same queue, which looks like a clock that lags. Every hearer might be ahead of the broken time, so its writes were void for a deadline and 5 s.

**Fix.** If even the first answer takes over 0.5 s, the rest get their second from then. And a hearer that may be ahead by at most 6 s names the break, and takes that much off its writes' time. It passes the figure on, in a new field that older nodes skip.
A later and lower figure does not help the writes in hand, as a pause could have caused it. A greater lead voids writes as before, since an orderer's term may still serve those. My first bound was 2.5 s, and seed 1329 then had news that was 3.3 s late, from a node that had since died.

| simulated puts that were refused | neither | the poll alone | the charge alone | both |
| --- | --- | --- | --- | --- |
| A plain restart, of 150 | not run | 0 | 0, but it breaks the time | 0 |
| A restart behind a cut, which must break the time, of 150 | not run | 53 to 58 | not run | 0 in 11 seeds of 12, and 4 |

Those four came 23 s later, all for one key. I took that for a range that had moved back to a node with 2 s of queue, did not trace it, and the story ends sooner. On real processes no put of 470 failed, in five runs of five.

**Tests.** The stories of modems in `ring_clock/sound_nodes.rs`. `context/ring_clock/news.rs` tries 1,296 offsets and delays along two tellers, and no date is later than the maker's own would be.

**What is left.** Such a node can't clear itself if a packet comes from its future, as each round of that inquiry lasts 1 s. It begins a new run. To count later answers would hide as long a loss.
So can a sound node, if the whole ring restarts so fast that a packet of the old time is still in a modem.
