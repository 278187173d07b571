# The background pass checked the page cache, and not the disk

**Found by** an independent test of storage faults, on real processes.

**How it showed.** A bit went bad on the device while memory had the sound page. Five passes found nothing.

**Cause.** The pass used plain reads, and so kept those very pages cached.

**Fix.** It drops each file from the cache once, just before it reaches the file. `O_DIRECT` would need a second descriptor for each file, and not every file system has it.

**Cost.** Once in a pass, a table's records are cold until they are read again. A small store has a pass every 10 s.

**Test.** `the_scrub_finds_damage_under_a_sound_page_cache` (store).
