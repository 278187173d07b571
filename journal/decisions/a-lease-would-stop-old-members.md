# A lease would stop old members

> Superseded by [No lease keeps promise 9](no-lease-keeps-promise-9.md), as to its cost.

**Problem.** Behind a cut, a recovered range's old members serve old records, and take puts that are later set aside. The docs called that a limit, [on this argument](what-a-recovery-cannot-know.md#members-that-return-behind-a-cut-it-stands):
they can't tell a cut from a ring whose other nodes are dead, and there promise 9 has them serve. This is a second reading. It is reasoning alone: nothing was built or model-checked.

**Verdict.** The argument is refuted where the recovery is ordered on the larger side of the cut, which is the usual case. That is now a known issue. It stands where the recovery is ordered on the smaller side.

The premise is right: the two worlds look the same. But that shows only that safety and availability conflict, and the project's rule is then to refuse.
The first reading turned a lease down because "a cut then stops a quorum whose members reach each other". That is a cost, and no proof that a fix is impossible.

## What a refusal costs

The shares are calculated for seven copies that are placed independently, with no time for repair.

| event | today | with a lease of ten minutes |
| --- | --- | --- |
| A region with 26% of the nodes is cut off for under ten minutes | 8% of the ranges have their quorum inside, and serve only the clients there. | The same. |
| It is cut off for hours | Its clients get 8% of the keys, and errors for the rest. Outside, `check` calls just those ranges lost, and so invites the recovery that does the harm. | Its clients get errors for all keys. Outside, nothing changes, and a recovery is safe. |
| That region loses its power | The ranges outside serve. | The same. |
| 60% of the nodes are destroyed at once | 29% of the ranges serve. The rest wait for an operator. | After ten minutes all wait for that operator. |
| Four nodes of a ring of nine are left, with three copies | Two ranges in five serve. | None does. Small rings pay most. |
| The whole ring starts after a power cut | A range serves once its own members are up. | It also waits for most of the ring. |

So the lease takes service only from a side on which most keys already fail, and only after a time in which most cuts end. That is a fair price for an acknowledged write. Promise 9 would have to say so.

## Which rule

The proposal was: a quorum that has reached under half of its table for ten minutes, or since its start, refuses, and `recover` waits that long. It would stop the common case, but it is not safe.

| flaw | example |
| --- | --- |
| Two tables need not be of the same ring. | Three nodes are off while the ring grows from five to a hundred. They return behind a cut, and are most of their table. |
| A table follows its side. | The cut-off side drops the rest within five minutes. A table that kept the dead would have lost half of its nodes after 14 hours, at 5% an hour. Nodes that join behind the cut count too. |
| Nobody is bound by having been reached. | The recovery can't know when the old members last reached half of the ring, so it does not know when its ten minutes begin. |
| It is a guess in a large ring. | A node polls a few others, and sides that are about equal can't tell which is the smaller. |

Both sides must count the same nodes, and those must change only by their own consent. So the rule that would mend it is this:

1. A *council* of about 31 nodes, on distinct hosts and spread over regions, keeps a log. It replaces its seats as a range does. A smaller ring seats every host.
2. `recover` first stores its mandate there, as [a retirement is stored](every-retirement-is-stored-first.md). It then waits for the lease, and a twelfth more for clocks.
3. A member votes only while it knows all that the log held at some moment of the last ten minutes. That reading spreads with the digests of recoveries, and carries its age. A node that starts has none.
4. A member that finds a mandate for its range there, and still has a quorum, has the log call it off, unless the recovery was first to say that it goes ahead.
5. If the council has no quorum, only `recover --most-are-gone` seats another. It must then be needed for any recovery by a minority, such as three survivors of seven, which needs no flag today.

| other rule | why not |
| --- | --- |
| The notices' log as the council | It has seven seats. One cut of a region in twelve would take its quorum, and so stop the larger side. |
| Witnesses for each range | A recovery that has no survivor can't know who they were. |
| Refuse only puts | Gets would still be old. |
| One anchor, such as the operator's node | It breaks promise 10. |

It needs new messages, a switch and a model. It also makes every range depend on one group, so a bug in it stops the whole ring. That is too much to add untested, and the proposal alone would cost the same service without ending the known issue.

## What stands

- **A recovery on the smaller side.** The larger side sees a minority fall silent, as it does every day. If it stopped for that, no loss would be survived. If the smaller side could never recover, a true disaster would lose what is left. Only the operator can tell the two apart.
- **Old members that are frozen with their clocks** for the length of the lease would wake with it unexpired. That is the limit on a quorum that is frozen together.

**Test.** `known_issue_old_members_serve_behind_a_cut`, which is expected to fail.
