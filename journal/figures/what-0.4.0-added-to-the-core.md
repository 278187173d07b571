# What 0.4.0 added to the core

The aim is 30,000 lines without tests, with all of the release's features. Counted as every line of `crates/core/src` outside test files and test modules, 0.3.0 had 28,923. At 61269cf it has 32,547.

| change | lines, about | why it deleted so little |
| --- | --- | --- |
| [Recovery](../decisions/draft-then-decide.md) | +1,719, −632 | The estimate was 350 for 600. It left out that survivors must stand still, and the deciding of a recovery whose agent has gone. |
| [The ring clock](../decisions/ring-clock.md) | +470 | The question to the owner stays, for unsure nodes and for 0.3.0. |
| Reconciling, and room for copies | +530 | Sweeps and catch-ups now share a sketch, but all five ways of moving records remain. |
| Three copies or more | +259, −100 | The estimate was −170. A stored ring must be served by the old rules while it grows. |
| [Hearing the rest](../decisions/a-new-owner-hears-the-rest.md) | +45 | |
| [The record format](../decisions/one-record-format.md), less [0.2.0's branches](../decisions/mixing-with-one-release.md), and later fixes | the rest | Void proofs and read-backs, about 480 lines, can go only once writes are resent. |

Each estimate of a deletion had assumed that the old behaviour could go at once. Stored data and mixed rings keep most of it for one more release.

At c92a1fe it has about 38,100. These are counted by file, so the hooks of each feature are among the rest.

| change | lines, about |
| --- | --- |
| [The feed](../decisions/change-feed.md) | +1,500 |
| Relays | +1,450 |
| The cache of former copies | +200 |
| [Sets and counters](../decisions/sets-and-counters.md) | +170 |
| The rest: [resending](../decisions/resending-writes.md), less void proofs and read-backs; [idempotency keys](../decisions/idempotency-keys.md); [ancestors](../decisions/a-state-replaces-only-its-ancestors.md); salvaged digests; substitutes | +2,300 |

The aim is out of reach while rings without trails must be served.
