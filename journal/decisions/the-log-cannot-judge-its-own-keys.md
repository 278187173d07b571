# The log can't judge between two keys

**Problem.** A changed program can spread a retirement that [was never stored](every-retirement-is-stored-first.md), and nodes follow the first that they hear.
A second reader proposed that a retirement which is only heard should suspend its key, until the node has read it in the log.

**It was not built,** as the split would remain. The log is a record like any other, and a key's holder decides who keeps it.

- A changed program that may write can put its own retirement in the place of the first, so that nodes read different logs.
- An unchanged one is enough behind a cut. The holder recovers that side, which then has a log of its own, and stores the retirement there. Six real nodes showed it: both commands succeeded, and after the cut each side obeyed another key.

So the limit had been stated too narrowly, and now names both ways.

| option | what it would make worse |
| --- | --- |
| A retirement that is only heard suspends its key | A node that a thief has told to shut its peers out can't read the log. Today the retirement's first word frees it: `a_retirement_undoes_what_a_thief_signed_elsewhere`. A thief's nodes would also stay in for as long as the log's range is down. |
| It takes effect at once, and yields to a rival in the log | A retired key could strike back at every node that has yet to read the log, by rewriting one record. Today it must reach each node first. A rival that keeps no invitation also leaves the node nobody to read from. |
| The same, if most of the log's keepers have the rival in force | Nothing, unless the thief's nodes are those keepers. But it has the second of those holes, so it stops no thief. |

Those three are arguments, and were not run. [The earlier one](../bugs/two-keys-retire-each-other.md) stands: nodes agree, or a retirement is final, and not both.
A real fix needs one key to outrank another, such as a root that is kept offline, or a threshold of keys. Either is another model of trust.

**Test.** `stated_limit_two_keys_that_recover_the_two_sides_of_a_cut_*`, in crates/cli/tests/node/orders.rs, with `--run-ignored all`.
