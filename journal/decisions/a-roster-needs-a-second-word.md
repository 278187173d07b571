# A roster needs a second word

> Superseded in part by [A chosen roster is attested](a-chosen-roster-is-attested.md).

An independent test stopped one member of seven, raised the epoch in its slots, and touched no record. All 200 puts that it had missed were then undone on every node, and `check` passed. With its values edited too, the forgeries spread, and `check` named the honest nodes.
0.4.1 does the same. A member took any roster from any sender as installed. The six had not been sealed into it, so they turned hollow, and the edited disk had the only first state.

## Options

| option | verdict |
| --- | --- |
| Each roster carries a quorum's signatures | Sound, but about 260 bytes more in every route, and the core signs nothing. One signature won't do, as the editor has its own node's key. |
| A restarted node says nothing of its rosters until a fellow confirms them | Every message with a roster would need the filter, its own bids and reports too. |
| A restarted node asks its fellows, and goes on if none objects within a second | Silence would be consent. The editor also chooses whom the roster calls a fellow. |
| **The receiver wants a firsthand word, or two** | Taken. An edit can't know its node's next boot, so it can't be fresh in its own roster. One check stands before all roles. |

The rule only drops messages, which the model's network may do anyway, so it needed no new model. What it can cost is time: a laggard that hears of a true roster from one restarted node waits a round trip for a second.
If every other node that knew of that roster is dead, it waits for good, where it used to serve. That takes a restart, a lost `Installed` and a death within one change of members.

Refusing was not enough. The edited node's epoch is above every true one, so it would never take a seat again. Fresh members with no seal therefore say that their roster stands. A majority of them contradicts any later roster but a recovery's, and the node then gives way.

## What failed

- A roster of one has no second seat to ask, so I first exempted it. Its node then seated itself afresh, retired the true members and grew onto them. Rule 18 refutes it instead, and `Retire` and `Fill` pass the check too when their roster is that small.
- A second reader then found three ways round that. Two are closed: calling the roster of one a recovery's, and cutting a roster of seven to three in the same epoch.
  The third is [closed by a signed word](a-ring-declares-that-it-has-grown.md). A node that holds nothing of the range can't refute a small roster, so one that is kept from the true members can grow its made-up range onto strangers.
  A fix to model: before a fresh member gives way to a roster that unseats most of its own, it asks its fellows, and refuses if a fresh majority has no seal.
- Taking every small seal for damage refused the sound disks that a recovery of 0.3.0 had left half done. Such a seal does not serve, and may still be finished.
- Two emptied members of three had only one word for their seats, and `check` no longer named them as blank. Letting them take that word made each of them a second word for a made-up roster. So they only answer probes as blank.
- A node with a made-up roster of one still answers its own clients from its own disk for about a second. I looked for local evidence that its ring never was a lone node. The invitation's count is not signed, and a missing notice shows nothing, so an editor could pass either.
- A made-up seal into a lawful roster is finished, and writes then end unknown. That is not traced. A made-up fence can pass for a recovery. Wanting two words for that would let a recovered range's old members serve longer, which is worse than a range that stops. Both are known issues.
