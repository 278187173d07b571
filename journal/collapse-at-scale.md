# The ring collapses when its machines run out of processor time

This is open. It was seen twice on 85 machines of 4 cores, at `c5492a7`, and never in the simulator, whose processors are
infinitely fast.

## What a node costs

A rehearsal with 100 nodes on each of 10 machines showed the budget. At 3.4 requests a second for each node, the machines were 70%
busy. The cost is wakeups, not work: about 75 µs each and 24 a request, and twice that with the emulated network. A volunteer would
not notice this, but 100 nodes on 4 cores do. We had planned on 250 machines, and could get only 85.

## First collapse: forming 20,000

With 236 processes a machine and 67 joins a second, one sampled machine went like this:

| nodes known | processor busy | state |
| --- | --- | --- |
| 10,300 | 66% | settled |
| 15,000 | 78% | settled |
| 17,300 | 91% | settled |
| about 18,200 | 98% | every range "moving", 38 of 236 nodes not ready |
| 37 s later | 99% | 91 not ready, some ranges with no quorum, datagrams dropped, memory up from 2.3 to 3.9 GB |

## Second collapse: a tenth cut off

10,000 nodes ran at about 60% through joins, churn and the loss of four machines. Then 8 of 81 machines were cut off, which makes about
half of all rosters replace a member. The processors went to 89%. Waits recovered partly for 20 s, then climbed steadily, and by 100 s
nearly everything failed. Mending the cut, ending the load and restarting every process did not help within a minute each. Sampled
nodes knew between 700 and 8,900 of 10,000 peers.

No answer was wrong.

## What we think, and have not shown

Once timers are late everywhere, live nodes are called dead. Each false death is broadcast to every node, refuted by another broadcast,
and starts takeovers and roster changes. That work makes timers later still. Admission and the resend budget limit only what clients
cause. Nothing budgets probes, broadcasts or roster changes.

The slow climb during the cut is not explained by that alone. Something kept growing after the repairs should have ended. Stuck ranges'
probes and announcements, and table repair arguing over the cut-off nodes, are the suspects.

**Wrong guesses.** That a failure detector which notices its own pauses was enough: it was tested against one slow node, not against
all being slow. And that the overload test on five nodes said anything about 10,000, where one false death costs 10,000 messages.

## What to do next

1. Give the simulator a processor for each machine, with a cost for each wakeup, and reproduce this at a few hundred nodes.
2. Put upkeep under one budget that shrinks as a node's timers run late, and stop declaring deaths when many peers go silent at once.
3. Repeat the run, with the final read-back.

On one machine for each node, as Ringkeep is meant to run, the processor has a hundred times the headroom. A full uplink could start
the same loop, though, so this is a fault in the design and not only in the test.
