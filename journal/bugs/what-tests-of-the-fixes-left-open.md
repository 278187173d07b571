# What tests of the fixes left open

The README lists the open bugs. This is what independent tests, and second readings, left besides.

## Fixes that are left to try

- **A state that the archive missed.** Keeping a value for a short time after another writer has replaced it would serve a live follower.
- **[Late writes](late-writes-that-are-left.md#open)** behind a capped table, as a stranger starts, or ahead of a broken time.
- **[A reverted member](a-reverted-member-proved-old-values.md)** that syncs as many batches as it forgot.

A second reader found no fix for the stated limits on late writes. "Two hosts ran" means two that the node reaches, and a late write can undo one that is saved as its quorum wakes.
A reader failed to refute [the four limits on old disks](../decisions/four-limits-on-old-disks-looked-at-again.md).

## Not traced

- `a_flash_crowd_on_slow_lines_is_served_*` met its figures in 7 seeds of 20 before 0.4.0. It did in 1 of 12 at d35f627d, and in 1 of 18 since. It passes on one of 52, so it hid what may be a regression.
- Three recorded loads at f5f5e600, rough, across an internet and through an upgrade, had no wrong answer in 172,550 tries. Each had failed or late requests, on a busy machine.
- In one run of `feed-recover` on an overloaded machine, a get through a survivor gave an old member's value 0.5 s after the cut was mended. It was [a race, since closed](../decisions/every-node-hears-of-a-recovery.md).
- Of 12,000 seeds from 31000000 at d35f627d, 53 failed by one bug that 8c9ee994 mends. None had a wrong answer. These failed a request or settled late: 31000411, 31004384, 31005680, 31008905, 31009030, 31010074, 31010654 and 31010812.
- The model's first 31 scenarios were safe at feb3d09b, up to `heard-fork-withdrawn-seal-and-another` with 12.8 million states. The run was stopped in the next. [All have since been run](../figures/checking-0.4.1.md).
- `internet-retries-narrow` failed four runs of five at d4d1bfbb, and one of five with 0.4.0, on an overloaded machine.
- `internet-join-storm` and `internet-leave-together` failed requests once, at e2ab5e2a, beside several builds. With cores to spare they passed, in two runs and one.
- `internet-cut-one-way` failed two requests in two runs of five on an overloaded machine, and none in five with cores to spare.
- Recorded loads at 24df1281 had no wrong answer. Across an internet and through upgrades, 18 to 631 requests a run failed beside a quorum, on four shared cores.
- A labelled node that joins an unlabelled office is never seated, and `check` says "1 host" while puts succeed. An outsider that stops an office's writes was once refused `leave`. Both came from [a rule that is gone](../decisions/private-addresses-part-no-hosts.md).
- With one node of 0.4.0 among five, `revert` exits 4 after a power cut. Behind a router that rewrites sources, `check` once counted 3 nodes of 5.

## Tests that second readers found less strict

- `a_reverted_owner_does_not_install_a_seal_*` accepts a stop and a recovery, with no bound on how often. Seven reshuffles of 200 had one.
- `no_write_to_a_busy_key_fails_*` stops using an entry node that has become the owner, for a pause and a leave too.
- `twists.rs` allows 3 seeds of 30 to fail a request or settle late, and 9 beside 0.3.0.
- `a_range_that_moves_back_*` and `newcomers_cost_a_write_*` use true wall clocks, as they failed with clocks ten minutes apart. Nobody else has checked that.
- `test_an_edit_that_finds_its_work_done_*` (88233674) expects a vandal's member to be named and left, where it was removed.

No independent test has tried the opening's shorter merge.
