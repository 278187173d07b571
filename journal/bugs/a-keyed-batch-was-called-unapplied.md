# A keyed batch was called unapplied

**Found by** a review, and then shown on real processes. An applied batch with idempotency keys was sent again with another run's fence, and got 503.

**Cause.** The guard looked for keys only in headers. The batch's handler made the same choice by a rule of its own. Neither covered a 501 that rests on an old record of the owner.

**Fix.** `Past::judge` sees every refusal of a whole write, the handlers' too. It looks for keys in a refused batch's body. An unread body is taken to have them, if the ring takes keys. In such a ring 501 is treated as 503 is.

**Cost.** A batch with no keys that is refused for want of memory, before it is read, gets 504.

**Test.** `a_whole_batch_is_not_applied_only_if_it_has_no_keys_or_its_client_tracks_its_tries`. The 501 and the unread body were never reproduced, and have none.
