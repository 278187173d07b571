# A write is refused if most of its members were strangers

## The problem

A side of a cut can gain time, and a pause as long as its lead then leaves no sign. So a write loses the time for which its entry node was apart from most of its members.
For members that it had never listed, it [asked them](../bugs/strangers-hid-a-cut.md) whether they knew its *sponsors*. Three stories still began a write late: a stranger with a capped table, one of 0.4.0, and one that started as the cut healed.

## Why no stranger's word will do

The entry node may be paused for any time. Meanwhile the cut heals, the sponsors step back to the others' time, and every stranger restarts with a table of both sides.
The strangers then say just what newcomers to a calm ring say. Only a sponsor that is still in its old run could know better, and in a storm it may not have listed the newcomers either.
So the story in which a gateway hears no news, and newcomers take its write after an introduction, can't pass under a safe rule. It now demands a prompt refusal.

## Options

| option | result |
| --- | --- |
| Refuse, and nothing else | An earlier trial lost no put of 21,600 in storms. Here, with the first table counted strictly, puts through random ready nodes failed: 3 of 3,000 as 57 nodes joined three, and 27 of 3,000 as 200 joined ten. A story of 200 joins failed too. |
| A stranger is apart for no longer than the timeline has lived | Built. It mended that story, and nothing in a ring that is over 10 s old. Removed. |
| A stranger is apart only while two nodes are missing | Not built. Any ring that has ever lost two nodes would gain nothing. |
| A node that was heard directly is no stranger | Not built. To hear it does not merge the two times. |
| Ask a sponsor whether it missed the strangers | Not built: a new message, and no certainty in a storm. |
| **A sound range waits 4 s before it moves onto mostly new nodes** | Chosen. The wait was there for nodes that are just back. No put of 12,000 failed in four kinds of storm. A restarted ring's ranges are back in place after about 4 s, not 1. |
| **Strangers don't count once most of an earlier roster, all known and near, has reported the key** | Chosen too. It alone keeps `newcomers_cost_a_write_no_time_*` passing unchanged. |

All figures are simulated.

The wait also hid an open bug's story, in which a cut-off node refused a recovered range. That ring of 200 used to settle, and be cut, within 2 s. It now passes on 25 seeds and in three other stagings, and nothing was done to mend it.

## The first table

A write from before the first table can't be held until that is whole: the cut may heal meanwhile, and the table then has both sides. `a_write_from_before_the_first_table_*` shows that.
So it is refused, and the node is not yet ready. That takes 2.5 s after six nodes restart together, and 12 s after 60 do. No put through a ready node failed in either.
A new run of one process does hold its writes, since it is handed the last run's table. Any table is safe as a first one, so after 15 s the node takes what it has.

No strict rule makes a capped table safe, short of refusing most writes. So nodes have no cap, and only tests set one.

## A hole that no story had

An entry node with no route sent its write, uncharged, to an owner of its own side. That owner then won its range back. A search over 300 variations of the story began 19 writes late, on 0.4.1's rule with strangers refused.

| option | verdict |
| --- | --- |
| Always fetch the route first | A round trip for most writes |
| An owner that was apart refuses for a deadline | It would refuse the other side's sound writes after each cut. |
| **Such an owner sends its roster, and takes only a date that names its epoch** | Chosen. Two new fields, so it awaits the switch. |

An owner forgets a cut after a deadline, or as it restarts, and the entry node may sleep for longer. So it also asks while writes of a time that it stepped back from may come, and an entry node names the epoch to an owner that may have restarted.
My first version let a new run's handed table clear it of all that, and a story began a write late. With these rules, 300 variations began none late.
The story of a step back failed without that clause only before the rule on restarts was added, so no test now shows that it is needed.

## A break's lag

A node that hears of a break from a lagging peer sees the lag. To carry the greatest lag would spread one delayed packet's to the whole ring, for a deadline.
So a break carries only whether its teller may be ahead of it, and any level peer's word clears that. `healing.rs` holds at 11.7 million states, and fails without any of three clauses.
With terms in the same search it passed 96 million states, so they have a search each.

## What is left

The first two are by reading, and the third is an assumption that the model's counterexamples forced.

- A range moves onto the entry node's side while that is still paused. That is a pause of the write's whole quorum.
- A member that has lost its disk holds no range, so it proves any time, and then vouches for it. A fix was built, and dropped because two stagings began no write late without it.
- A quorum that was paused has caught up before a write arrives at a node that ran, and that node is paused for as long. The gap is a poll or two.
