# A damaged node with no room for a second copy stays out

**Found by** an independent test of storage. A damaged node whose store takes over about a third of its disk serves nothing until an operator makes room, and its ranges may stay a copy short.

**Cause,** from reading the code. No new store is made until a whole second copy fits.

**Not fixed.** No fix was tried.

**Test.** None. It takes a loop device, a large store and a long wait.
