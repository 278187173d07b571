# A recovery's listing spun for ever on a cold disk

**Found by** the simulator's fixed seeds, after [recoveries began to read caches](a-recovery-ignored-caches.md). Three campaigns never ended, each with one thread at work.
They were first taken for starved, as the machine was busy. A debugger showed all three in `handle_fetched`.

**Cause.** The listing read a span's records and its cache, with `Option::zip`, which evaluates both. If the first was cold and the second warm, the second cleared the note of which fetch was awaited.
The message then waited "for room", there was room, and it was handled again at once, in the same step. A real node's protocol thread would have hung there too.

**Fix.** The cache is read only once the records are warm.

**Tests.** `the_first_seeds_keep_every_promise`, and the twists `doubts` and `few-copies`, which hang without it.
