# A roster of two counted a blank member

**Found by** the simulator, at R = 2: seeds 20270107055022, 20270107009724 and 20270107044663, on 2b156e2.

**How it showed.**
- A member's folder was copied, and the copy took a put with the other member behind a cut. That member's disk was then emptied. The first run, still fresh,
  served beside it, and a get found no record.
- A member that had said it was blank got neither a put nor the seal that followed. The owner took its earlier word for a vote on the seal, and acknowledged the put from one disk.

**Cause.** A pair was a quorum if both answered and one was fresh, since each of two members has every write. That is not so of a run whose copy has served.
To spare the wait for a copy, `Claim::votes_of` also counted a blank member that had acknowledged nothing.

**Fix.** A blank member counts for nothing in a pair either, and both exceptions are gone. An owner of 0.2.0 gets no blank vote in a pair.

**Why nothing milder will do.** The fresh member hears the same whether or not its copy served. To refuse the copy instead is to refuse every restart.

**Cost.** At R = 2, an emptied, damaged or old disk stops its ranges until `ringkeep recover`, as a dead member already did. That recovery loses nothing, though it warns that it may.
The same holds for the moment in which a range at R = 1 has two seats.

**Tests.** The `with_two_copies_*` stories in crates/sim/tests/old_disks.rs, and the model's `pair-old-beside-blank`.

**The judge was eased with it, and put back.** It came to excuse lost writes in a pair that had a fresh member, if either had ever had an old disk. An independent check of the changed tests
found that. With the excuse taken out, 15,000 seeds passed.

**Open.** That a pair stops is shown by `known_issue_with_two_copies_one_lost_disk_stops_its_ranges`, in crates/sim/tests/open_bugs/old_disks.rs. No safe rule for going on was found.
