# A late chunk is dated by a later copy

**Open.** It is a wrong answer, after a recovery that may lose writes.

**Found by** the last campaign of the simulator: seed 20270114055072, on 5dbdfd0. It has not been tried on real processes.

**How it shows.** With two copies, one member is put back to old disks many times, and the pair stops. `recover` then serves a key's first value, though the other member ran throughout and has the later writes.

**Cause.** An earlier run of the member pulled a chunk, and the network held the reply for 15 s. By then a later run was being copied to. `Puller::handle_chunk` takes any chunk of a span that is missing,
whoever asked for it, and dates its records by the present order. So the old value passed for newer than the survivor's deletion. A sweep would have mended that, but the pair had stopped, and a recovery goes by those dates.

**Wrong guess.** That a copy leaves in place a record which its source has deleted. The trace showed the old value arriving.

**Fix.** None was tried, for lack of time to test one. A chunk should be stored only if this run asked for it after the job's order. To drop every chunk whose flight has been given up would be simpler, but could starve a copy on a slow line.

**Test.** `known_issue_a_late_chunk_outranks_a_newer_write_in_a_recovery`, in crates/sim/tests/seeds.rs, marked as expected to fail.
