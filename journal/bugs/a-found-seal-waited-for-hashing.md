# A found seal waited for hashing

**Found by** an independent test of full nodes.

**How it showed.** The power went as a range of a million records changed its roster. Four of five members started again, and the range refused all requests for 40 to 55 s.

**Cause.** The new orderer found the seal, which holds requests. It was not swept, so it compared the whole range by sketches, and then sent the seal to each member by hash.

**Fix.** [Such a seal goes by digests](../decisions/a-found-seal-goes-by-digests.md), and the hashing follows under the next roster, which serves single keys meanwhile.

**Test.** The three in `crates/sim/tests/found_seals.rs`.
