# Plain writes to other keys made a key refuse fresh idempotency keys

**Found by** an independent test of writes on real processes. A record was saved 20 times, and 60,000 increments went to 1,500 other keys. The record's first keyed put then got `cannot_tell` for 35 s.

**Cause.** To make room, members dropped each chain of notes that had become empty. That chain was the only proof that the key's full trail had dropped no fresh tag. Past 16,384 empty chains they did so in any case.

**Fix.** An emptied key keeps a stub of about 80 bytes, in a table that making room never scans. It holds 440,000 keys, in about 45 MB at most.

**Weighed.** A field in the trail for the tick of its last dropped tag needs no table. But an abridged accept carries a hash of the encoded trail, so every member of 0.4.0 would fail to restore it.

**Test.** `a_key_takes_them_after_plain_writes_to_others_have_pushed_out_its_notes`.
