# A revert that only the peers' clocks show

**Found by** an independent test of the core. A node that was put back with its memory and both clocks applied the increments that its sockets held a second time.
A gateway also kept its fences' run, and so applied a second copy of a write with an ID.

## Cause

Missed time was taken for a pause, which only ages writes. A gateway has no fellows to accuse it, and a member took writes until they did. An owner checked only the deadline, and the write had a new ID in each history.

## Fix

- Over 2 s of missed time ends the run, as any other sign of a frozen machine does. Writes that had arrived end unknown, and fences get a new run.
- Until the node has asked the time, only an owner can see that it lags. So a date says how old it may seem, unless its node has checked its clock since the write got its ID. An owner refuses an older one.

An owner can't tell a lag from a delay. A delayed write passes with its next date, and a lagging one does not.

## Test and cost

`a_gateway_that_is_put_back_begins_no_write_before_it_has_checked_its_clock` shows the second half. The first is in the driver, and has `crates/cli/tests/node/frozen.rs`.
Two tries with libfaketime showed nothing: it does not reach a node's steady clock, and a lone member that restarts with a later wall clock begins another timeline.

After a virtual machine's pause, its writes in hand get 504 where most got 503 `overdue`, and the node starts a new run. A write that is over 1.8 s on its way may be sent twice.

## What is left

A snapshot that is under 2 s old goes unseen. An owner of 0.4.0 takes any date. A reverted member's writes to its own range meet no other clock, and are left to [pedigrees](../decisions/a-state-replaces-only-its-ancestors.md).
