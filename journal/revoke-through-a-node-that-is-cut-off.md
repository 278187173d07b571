# `revoke` succeeds through a ring node that has been cut off

**Open.** There was no time for a fix or a test.

**Found by** an independent test of the fix that has a second node confirm each notice, in 6 of 6 runs.

**How it shows.** One node of four is cut off for 6 s or more. `revoke invitation` through it exits 0. The node is switched off, the cut mends, and the invitation admits a writer.
After a cut of 1 s the command rightly exits 2.

**Cause, from reading.** A ring's only node needs no confirmation, and `is_alone` (node/src/driver.rs) holds with no neighbours and no lost peers. A node that finds itself cut off
holds its peers dead without listing them as lost. Every notice goes this way, and so does the check in `authority retire`.

**To try.** Count the seats of its rosters and the peers that it remembers, unless they are shut out.
