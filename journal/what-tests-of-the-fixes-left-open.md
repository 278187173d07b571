# What tests of the fixes left open

Independent tests of f2e8ec41 found these on real processes. None is mended.

- **An audit is skipped after a revert.** This loses writes, as 0.4.0 does. In a roster with a member of 0.3.0, stall the other upgraded member for 2 s, and save the owner's memory then. Create keys, and put the owner back. Second creations get 201. `auditors` in `claim/vetting.rs` leaves out a follower that is silent, and that silence comes back with the memory. Untried: ask it anyway, and wait briefly.
- **A full range refuses deletes of absent keys.** This is new in 616b2aaa, which stays because the old bug stopped the ring for good. A bulk delete of 200,000 keys, most of them absent, took 259 s where 0.4.0 took 29. Untried: answer with no grave, or purge sooner.
- **`recover` outwaits a node that has left,** for 105 s. This is new in a10cc4a1.
- **Labelled clones merge with their unlabelled original.** This follows from the rule for hosts, and the changelog has the step.
- Seen once: `import --no-header` refuses a sound file whose first value is empty, and `revert` takes 28 s beside six silent nodes.

`internet-retries-narrow` failed five runs of five at f2e8ec41, four of five at d4d1bfbb, and one of five with 0.4.0. The machine was overloaded each time, and least for 0.4.0. No answer was wrong. It is not traced. The suspects are the longer dates, the postmarks, and [held writes](held-writes-flooded-the-uplink.md), which were mended afterwards.

On that overloaded machine, `handoff-kill-sender`, `upgrade`, `relays.sh` and `test_removals_from_long_sets_leave_room_to_merge` each failed requests once. `upgrade` did so before any node was upgraded. The others were not traced.

No independent test has yet tried the changes after f2e8ec41: the ports' guards, postmarks, the synced witness, merging in place, the second rule for LAN addresses, and the bar on writes from 0.3.0.
These changed tests await a second reader: the store's tests of a torn witness (e4a125e8), the simulator's counts and screens of postmarks (14b723e3), `scenarios/upgrade.rs` (252947a9), the twin in `addresses.sh` (d4d1bfbb), the excuse of seed 145, [the flood](a-flood-that-did-not-show-its-bug.md) and [the paused clock](a-paused-clock-began-behind.md).
