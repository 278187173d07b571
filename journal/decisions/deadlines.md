# No write begins after its deadline

## The problem

A write that waited in a paused owner's socket, or on the way there, was applied whenever it was read. Its client had long been told
"unknown", and might have written the key again. [The ports](../bugs/edges-of-the-node.md) had the same fault.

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

A wait inside a node comes off the time that is left too: for the uplink, for a long value's pieces, and for the owner's disk. The last was missed at first,
so an owner whose wall clock was behind began a write 20 s late, once a stalled read had ended.

## Waits that a wrong clock hid

Three more waits kept a write's time whole. Each matters only if the owner's wall clock is behind.

| wait | mend |
| --- | --- |
| For the uplink, inside a relay's envelope, at either hop; or in a paused relay's socket | The envelope is opened, and the wait comes off. Only writes are encoded again. |
| At a restarted owner that is asking its peers about its disk, for up to 1 s | The wait comes off. |
| In the network | The two estimates give the time of sending. A write that seems to have arrived more than a deadline before that is answered with the owner's clock. |

The last was first tried with a margin of 1 s. An entry node that was deaf, with a clock 3 s ahead, then could not write at all, and every such pair of nodes
paid a round trip. With a whole deadline, clocks that agree to 10 s cost nothing either way.

One case is left: the network holds a write up for about as long as the owner's clock is behind, so that the two errors cancel. No single message can
show that. A reading of the owner's clock before every write would, at a round trip each.

## A suspend

The ports and the driver read `CLOCK_MONOTONIC`, which stands still while a machine is suspended. Writes that reached a laptop as it went to sleep
were begun 30 s later as if they were new, and 8 of 8 undid newer ones. A test with `SIGSTOP` could not show it, as that clock goes on then.

Everything that decides whether a request is in time now reads `CLOCK_BOOTTIME`, through one type, and so do the driver's alarm and the
core's clock. An owner that wakes thus sees a pause, and dates what waits in its sockets from the start of it. Adding the time asleep to
the runtime's clock would have kept the old type, at two readings for one and with nothing to stop a plain `Instant` from being compared.

The commands keep the old clock. Their times are all waits that must be long enough, such as the 15 s that `import` gives an unanswered write
to land, or limits on their own patience. A clock that stands still only lengthens those.

## Trusting the table

Seed 179918032958791 of `720acaf` failed a write with no fault under way. The entry node took its table's word that the owner's run was
alive, though it reached that node only by a relay, and such news may be lost. It now asks first.
