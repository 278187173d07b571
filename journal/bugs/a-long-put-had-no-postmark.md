# A long put had no postmark

**Found by** an independent test of [rule 24](a-reverted-member-proved-old-values.md), on real processes.

**How it showed.** A reverted owner was sent a creation of 20 KB through a laggard, and acknowledged it over one that it had forgotten.

**Cause.** A long value's request travels as a parcel's cover, which was not among the messages that get a postmark. On a detour, a message had only the go-between's.

**Fix.** Covers get one. So does a fellow on a detour, in a relayed message of its own, which costs about 60 bytes a packet there.

**Test.** `a_write_has_its_senders_postmark_however_it_is_wrapped`.

**Left out.** Packets of copies have none, as they wait for the line and would look late. They acknowledge no write and answer no get.
