# A write waited for notes that had no room

**Found by** the simulator's seed 310, in which a node has room for 40 notes. A delete of a hot key was refused as overdue, in a storm of joins with no other fault.

**Cause.** The trace shows the write go round about every 2 s. Its birth was below the orderer's notes, so the orderer held it and asked for earlier ones, over and over.
The entry node took that wait for silence, and turned to the next member, which held the write for 2 s. Only then could it be born again, and by reading that birth was already too old.

**Fix.** An orderer holds no untagged write for more notes once that key alone takes half of its room. It refuses the birth at once, and the entry node tries again.

**Not mended.** A member still holds a write for 2 s when the orderer that was called silent is at work. At the default room of 32,768 notes, this fix changes almost nothing.

**Test.** Seed 310, which `the_first_seeds_keep_every_promise` reached.
