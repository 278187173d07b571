# Finishing a write that went to a dead owner

> Superseded by [Sending a write to the next orderer](resending-writes.md).

## The problem

News of a death takes about 2 s to go round, and until then entry nodes send the dead owner writes. Those ended as
"outcome unknown", and were all of the failures under churn. Promise 9 says that the key stays available.

To send write W elsewhere, the entry node needs proof that its attempt at owner O never took effect and never will.
Silence is no proof: O may have applied W while the entry node was cut off, and a later write may have covered it.

## Options

Only the last was built. The others fell to a counterexample or a cost, on paper.

| option | why not |
| --- | --- |
| Read the key before each write, and resend if it is unchanged | A round trip on every write. And an absent key looks the same after a put and a delete. |
| Read it after the timeout, and again after the takeover | The first read may already show a write that covered W. |
| Members remember the IDs of writes | They must forget some time, and can't tell without a clock whether they forgot W. Sweeps and new rosters carry W without its ID. |
| Resend only writes with `If-Match` | Sound, since a version never comes back, but the catalog's writes have no conditions. |
| Members say how long the key has been unchanged | Trusts the rates of clocks. |
| **Marks** | One number stands for all the writes that an owner has applied. A clock picks the numbers, and safety needs only their order. |

## The design

1. The entry node gives each attempt a *mark*: its wall clock.
2. O's own mark never falls. It is at least O's clock, and at least the mark of every write that O has applied. Every
   accept, sweep and beat carries it, and members remember the highest from each run.
3. With its promise to a new owner N, a member *testifies* "O wrote here last, and its highest mark was m". It does so only
   if it is fresh, is not O, and has taken a sweep under that last ballot.
4. If N itself, and every node whose state N read, testified to O, then N takes the highest m. Once a quorum has N's sweep
   of every key, N shows the *void proof* (O, m, N's ballot) to entry nodes that complain of silence.
5. An attempt at O is void if its mark is above m, is at most m + 10 s, and it named no ballot as high as N's. The entry node
   treats that as a refusal, and makes a new attempt with a new version.
6. When a run wins a span that it has owned before, it sets a *bar* 10 s above its own mark. It refuses a write at or below
   the bar unless the write names its present ballot. The refusal gives that ballot, so this costs one round trip.

## Why it is safe

Let W be void by a proof of ballot b. W names O's run, so only that run can apply it, under a ballot below b or above it.

**Below b.** Suppose that a state which N read descends from W. Each source's last writer was O, and its states are of three kinds.

- *Sent by O under that last ballot.* O sent it after applying W, so with a mark at least W's. The member is fresh, so this very
  run of it took the message, and it keeps O's mark for as long as O is the last writer of anything that it holds.
- *Older: from an earlier ballot, owner or roster.* O's sweep under the last ballot replaced them all. Had W been applied in an
  earlier tenure of O, that sweep would carry a mark at least W's, as the mark belongs to the run.
- *Taken after the testimony.* The testimony came with the promise, so only N can have sent it.

In the first two cases m is at least W's mark, which is a contradiction. So N's copy of the key does not descend from W. It has
been chosen under b, so by Paxos W was not chosen before, and every later ballot builds on N's state. No value is compared, so
deletes, failed conditions, absent keys and raised floors need no cases of their own.

**Above b.** O must win the span again, by promises from a quorum. One of those came after that member took N's sweep, and N hears
testimony only before it sweeps. So O had sent m before it won, and its bar is at least m + 10 s. W is under the bar and names
no ballot above b, so O refuses it, however late a copy comes.

**Other versions.** All the fields are optional. An owner that sends no marks, a member that gives no testimony or a successor that
shows no proof leaves the write unknown, as before. The bar is kept by O alone, and O has shown that it keeps one by sending marks.

## What stays unknown

- The write reached O, or was sent before O's last message left. If the key shows the write's version, it still succeeds.
- The entry node's clock is behind O's, or behind that of any node that has written through O, by more than O has been dead.
  One that is 10 s ahead fails too.
- O restarted and answered first, a member that N read from has restarted or is hollow, its promise was lost twice, or a second
  successor wrote in between.

## Results

Simulated: `ringkeep-sim scale --nodes 1000 --seconds 15 --warm-up 8 --kill 20 --churn none`, seeds 0 to 2, with clocks up to
20 ms apart.

| | failed writes, of about 5,900 | longest write |
| --- | --- | --- |
| Before (`90deafe`) | 24, 15, 21 | failed |
| With marks | 0, 0, 0 | 2.9, 2.2, 2.5 s |

On real processes (`ringkeep-load bench t4 --wan --nodes 150 --keys 10000 --seconds 8`, 25 writes a second to the dying owner), five kills at
`5c60869` left 0, 35, 2, 1 and 0 writes unknown. With the second request for promises below, at `18d9c8e`, eight kills left 0 to 2 each.
Earlier runs, of 250 nodes, had left 36 to 45.

Such a write still waits for the takeover, so about half of them now count as "over 1 s" instead. A submit grows by 10 bytes, or about 25 with a
ballot, and an accept, sweep or beat by 9.

**Wrong guess:** that a lost promise was too rare to matter. With 0.5% loss it spoiled 9 of 300 simulated takeovers, and every write that waited on
them. A new owner now asks once more those whose promises it didn't need, and none of 300 was spoiled. About one write a kill, at 25 a second,
is still unknown.

**Wrong guess:** that the hard part was the past. The first sketch had no bar, and an owner that was only cut off could
win its range back and then apply a delayed copy.

## Later changes

**The reach is 20 s**, and 10 only for a run of 0.2.0, whose bar is that. Beats at rest had become up to 15 s apart, so an idle owner's last mark was often too old to void anything.
A longer bar is always safe, and the entry node takes the longer reach only from the record of the very run that it wrote to.

**A write to a node that was long dead** (seed 8500612310) was no fault of the write path. The entry node had ignored the news of that death, because by its slowed clock the node had only just answered it, and
the news comes once. It now checks such a node for itself. No proof could cover that write: a node that was never the last writer may yet be seated, and has set no bar.

## Where a failover's second goes

From `ringkeep-sim scale --nodes 1000 --seconds 12 --warm-up 8 --kill 20 --churn none`, for a typical range, without and with the early warning below.

| until | ms after the death |
| --- | --- |
| A write's timeout reaches the members | about 350; 250 |
| A quorum has found the owner silent, and the heir bids | 370 more |
| It has its promises | 130 |
| It has swept a quorum, and shows the proof | 120 |
| A write has been sent again, and is saved | 170 |

| tried | median of 20 kills, by seed |
| --- | --- |
| Neither | 1.07, 1.09, 1.12 s |
| No turn for a seat that ignores the canvass | 1.12, 1.15, 1.15 s. Kept, as it helps in a [one-way cut](bad-lines.md#one-way-cuts). |
| Warn the members when the owner's own receipt is late (`0876103`) | 20 to 110 ms sooner on four seeds, and still 1.03 to 1.11 s. It cost 2% more bytes, and would add reads to a busy owner that orders no receipts, so it was taken out. |

Each step left is one round trip to a quorum. An entry node could send its next attempt to the heir ahead of the proof, to be applied only if that voids the first, which should save about 120 ms. That was not built.

**A p99 of 150 ms after 5% die on flat round trips was no regression.** About one write in a hundred waits for a seal there, so the figure jumps. Four seeds gave 132 to 152 ms with 0.2.0, and 131 to 132 at `7f6e969`.
