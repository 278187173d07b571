# No write begins after its deadline

## The problem

A write that waited in a paused owner's socket, or on the way there, was applied whenever it was read. Its client had long been told
"unknown", and might have written the key again. [The ports](edges-of-the-node.md) had the same fault.

It got past the simulator because a write of unknown outcome may take effect at any later time in a linearizable history. No check
asked when a write had begun.

## Options

The deadline is on the entry node's clock, which the owner can't read.

| the write carries | fails when |
| --- | --- |
| The time that is left | It is held up on the way, or in a paused socket |
| A deadline by the wall clock | The owner's clock is behind. If it is ahead, every write is refused. |
| A deadline on the owner's clock, from an earlier reading | Never, but the reading costs a round trip, and nearly every owner is a stranger |

A write carries the first two. The owner counts the time that is left from the start of any pause that it has just noticed, and refuses a
write that either estimate calls late. The refusal has a reading of its clock, so an entry node that still has time tries again by the
third. A clock that is ahead thus costs one round trip. `crates/sim/tests/deadlines.rs` has a case for each estimate.

One case is left: a write that is held up in the network itself, to an owner whose wall clock is behind by as much. An owner
of `720acaf` ignores the deadline.

## Trusting the table

Seed 179918032958791 of `720acaf` failed a write with no fault under way. The entry node took its table's word that the owner's run was
alive, though it reached that node only by a relay, and such news may be lost. It now asks first.
