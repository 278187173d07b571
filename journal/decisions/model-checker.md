# Model-checking the rules

## The problem

Five ways to lose writes got past 100,000 seeds. A seed is one long execution, and the losing ones need four or five rare events in
an exact order. The opposite tool is wanted: every order of very few events.

## Options

| option | verdict |
| --- | --- |
| TLA+ or spin | Checks a second copy of the design. Fault 2 was in how the code merged replies, which a model would have written correctly. |
| stateright's actors, around the whole `Node` | The real code, but timers, random numbers and the ring make every state new. |
| stateright's actors, around the rules | The set of messages in flight is most of the state. Not built. |
| **A plain stateright `Model` around `core::rules`** | Chosen |

So the rules had to become pure functions first, which was worth doing anyway.

## What keeps it small

- Only messages that *change* a member are kept (proposals and installed rosters), in sets that only grow. Delivering any of them at
  any time covers loss, repeats and delay.
- A reply is counted as it is made. Its delay is the same as the owner putting off its decision, which is an event of its own.
- Gets change nothing, so they aren't events. In every state, every subset of the members' reports is given to the proof.
  One get that takes time is added in a scenario of its own: it multiplied 5,589 states to 3.5 million.
- No general linearizability tester. A value is the set of writes that led to it, and what clients are shown must form a chain.
  stateright's tester keeps the history in the state, so no two paths would ever meet.

## Is it a check that can fail?

Each clause of the rules has a name, and a test removes each in turn. The first six scenarios missed two of 23: a tombstone's floor
needs a delete, a sweep and a bid together, and the boot in a ballot needs two bids and an old disk. Each got a scenario. A second
property demands that some execution uses up every bound and still answers a get, so a model that is merely stuck doesn't pass.

It found no fault in the mended rules.
