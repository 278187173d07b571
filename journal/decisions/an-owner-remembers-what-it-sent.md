# An owner remembers what it sent

## The problem

Batches of gets, listings and polls are read from the owner's own copy, and a round of heartbeats then confirmed its ballot. An owner that is
[put back with its memory](a-state-replaces-only-its-ancestors.md) keeps that ballot, so it showed a copy without the writes that it had forgotten, though each member had them.
A review found it by reading. `a_reverted_owner_shows_no_copy_that_lacks_a_put` shows it at once without the clause `an-owner-remembers-what-it-sent`.

## Options

Only the last was built. The others fell to the cases named.

| option | verdict |
| --- | --- |
| The heartbeat names the keys that were read | Brings back the lookups that [a shared check](shared-checks.md) saves, and a poll would have every member read its changes. |
| The heartbeat has the span's digest | Cheap, but a member that lags by one write, or has yet to be copied to, confirms nothing. The feed of a busy range would starve. |
| A member names the last write that it took | The reverted owner's first write to any other key hides the forgotten one. |
| A member names every write since the last heartbeat | Exact, but its answer grows with the rate of writes. And the owner may forget that it has checked them. |
| **A chain of hashes over the owner's proposals** | Each write names its point on the chain and the last one sent. A member that got both keeps only the later, so its answer is one point, and one more for each loss. |

It needs no trails and no lookups. A write is about 17 bytes longer, and an answer to a heartbeat about 25. Every heartbeat is audited, so a reverted owner
that has forgotten anything that it sent is now found out within 12 s, where an idle one had five minutes.

## What the design had to add

| case | mend |
| --- | --- |
| A put can be chosen through a sweep alone. | Sweeps name a point too. |
| The new history may make the same write under the same number. | A point's hash covers all before it. |
| A restarted member has forgotten what it was sent, and a member that is 262,144 proposals behind can't be looked up. | It confirms no copy until the next epoch or ballot. If a page has waited for that for a second, the owner bids again. |
| An answer to a forgotten round may arrive under the same number. | A round's tag is a hash of its request too. No script made two histories' numbers meet, so only a unit test holds this. |

Pages used to hurry the claim's own rounds. They now have rounds of their own, by the code that batches and polls had a copy of each.

`crates/model/src/logbook.rs` explores 1.05 million states, and fails without each of five clauses. At first it never ended: a repeated message and an audit
raise a counter for ever, so deliveries are bounded. It was written with the rule, and first run after the rule was built. This adds about 370 lines to the core, and takes out 80.

## What is left

Members that missed the forgotten writes may be a quorum with the owner, as ever. A member of 0.3.0 can't say what it has seen, and its answer counts, so that a mixed ring serves.
