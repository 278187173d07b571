# An owner of 0.2.0 counted a blank vote

> Superseded by [The core mixes only with 0.4.1, and writes only with trails](../decisions/mixing-only-with-0.4.1.md).

**Found by** an independent test of the core. With one of three members on the first 0.2.0, an old disk beside an emptied one undid 120 of 120 writes.

**Cause.** That build takes "all answered, and most are intact" for a quorum. The second does so in a roster of two.

**Fix.** A blank member doesn't answer such a node unless it has just heard a majority of the seats from their seated runs, or the other seat of two.

Withholding only promises failed on real processes: the older node still led its own range, and needed none.

**What is left.** If the emptied member is itself of 0.2.0, the upgraded ones can't tell what its owner counts.
The model's `known_issue_nodes_of_the_first_release_count_an_emptied_disk` shows that.

**Test.** `a_blank_member_gives_no_promise_to_a_release_that_would_count_it` in `crates/core/src/replica/member.rs`.
