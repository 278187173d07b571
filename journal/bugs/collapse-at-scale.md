# The ring collapsed when its machines ran out of processor time

## The problem

It was seen twice on 85 machines of 4 cores, at `c5492a7`, and never in the simulator, whose processors were infinitely fast.

- **Forming 20,000**, at 236 processes a machine and 67 joins a second. One machine was 78% busy at 15,000 nodes, 91% at 17,300, and 98% at
  about 18,200. Then every range was "moving", and 37 s later 91 of its 236 nodes were not ready.
- **A tenth cut off** from 10,000 nodes that ran at 60%. Waits recovered partly for 20 s, then climbed, and by 100 s nearly everything
  failed. Mending the cut, ending the load and restarting every process did not help within a minute each.

No answer was wrong. A volunteer's machine runs one node and has far more to spare, but a ring that can stay down after its cause
has gone is a faulty design.

## Reproducing it

`f6829c5` gives each simulated host a processor that its nodes queue for, with costs fitted to those machines, and counts messages by kind.
The first run collapsed: 4,960 nodes on 40 hosts, 56% busy, with 4 hosts cut off for 40 s. All figures below are simulated, from single runs.

The cut itself cost 3 s of saturation. **The healing** did the damage. Two minutes after the load had ended, each node still sent 110 packets
a second, mostly pings, checks and broadcasts. With infinite processors the same healing took 1,350 packets a node in one second, which no
earlier run had noticed because it was over so soon.

## What was tried, in order

| step | result | what it showed |
| --- | --- | --- |
| Slow the protocol's clock while timers are late | Recovered for 40 s, then collapsed again | Slowing retries can't bound the number of things being retried. |
| Fixed heads; no hasty mending in a storm | Recovered, after 30 s at 100% | Heads were picked by a hash of the table. Tables differed, so nearly each piece of news took its own tree and nothing was batched. |
| Counted announcements by cause | 12,700 deaths and 4,800 refutations, for 496 nodes cut off | The small side had buried the whole ring, and told everyone when the cut healed. |
| Keep a small side's verdicts in; refute only on a neighbour's word | Most hosts recovered. A few stayed 4 s behind for 100 s | Mending pinged each disputed node. A slow node flaps, so all 4,500 others pinged it. |
| Mend by majority of partners, with no pings (`c245d67`) | Right again 40 s after the healing | At 8,000 nodes on 3 cores a host, the slowest host still never caught up. |
| Stop adding witnesses against a node that is still sending | That host caught up in 50 s | A trial had asked four new witnesses every 500 ms. They sent each of its nodes 40 pings a second. |
| Hold a verdict until two random nodes answer (`306e772`) | Around the healing, nodes that were not cut off refuted at most 62 deaths, down from about 1,200 | Until then a node learned that it was cut off from its failed broadcasts, so its first verdicts always got out. |

## Why one slow clock, and not a budget

The plan had been one budget for probes, broadcasts and roster changes. It was not built. A budget drops some messages while timeouts
keep running, so it causes the silences that start more work, and each of the many timers would need its own rule.

Safety never depended on clocks, and the simulator already ran them from a tenth to ten times their speed. So one slowed clock thins
all upkeep and lengthens all patience together, in one small file. Only clients' deadlines, round-trip samples and writes' marks need real time.

It was not enough alone, because a node can slow only itself. Every other step removes a way for many healthy nodes to swamp a slow one.

## Why tables follow the majority

Asking the node in dispute is the only first-hand evidence, and costs it one ping from every node in the ring. Adopting what two random
partners agree on costs it nothing, and a stale minority dies out. Two faults came with that, both found by existing tests:

- Two equal rings that merge have no majority, and tables took over 30 s. A node that sees three unlisted contacts now takes the union for a while.
- A false death known to a few blocked the majority's entry for the 20 s that it is held dead. Only those few now ping the node.

It is slower than asking. After a two-minute cut of 500 in 5,000, with infinite processors, all tables are right in 28 s, where it was 18.

## Wrong guesses

- That the slow climb came from stuck ranges' announcements. They never reached the first few kinds of message until the ring had already collapsed.
- That a failure detector which notices its own pauses was enough. It had been tested against one slow node, not against all being slow.
- That an overload test on five nodes said anything about 10,000, where one false death costs 10,000 messages.
- That one long pause should slow the clock. It stretched the time for which a woken node trusts what it last heard, and a scenario failed.
- That a ring's size could be read from the table. In a rehearsal on 1,700 real processes, the small side's table shrank below the
  size at which these rules apply, and switched them off.

`crates/sim/tests/overload.rs` heals a cut on 1,600 nodes that share 16 cores. At `f6829c5` that ring never comes right.

## On real machines

| commit | machines | forming 20,000 | a tenth cut off for two minutes |
| --- | --- | --- | --- |
| `c5492a7` | 85 | Collapsed at 18,200 | Collapsed, at 10,000 nodes |
| `110071a` | 163 | 209 s | 0.2% failed. After it the ring was whole, but [a few hot keys stayed down](../decisions/hot-keys.md#a-crowd-that-never-left). |
| `70e3b8a` | 200 | 162 s | 0.17% failed, and nothing from 30 s after it |

The later runs had 3.4 requests a second for each node, where the collapsed one had 1.9, with 123 and 100 nodes to a machine against 124. A node had also become
[cheaper](../figures/cost-of-a-quiet-node.md). Both histories were linearizable, and every written key read back.
