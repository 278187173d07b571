# Making room for a far upload

## The problem

After [the transport trial](transport-trial.md), an upload to a server 120 ms away kept half of its link or less in 9 of 18 modelled settings behind PIE or CoDel. A wider
model added uploads that start first, servers 250 ms away, a queue for each flow, and a policer. All figures here are from it (`flow/tests/household.rs`), unless they say otherwise.

## What the traces showed

- **A bug.** A standing queue's rate was measured between samples 32 to 64 pieces apart, and only if that was 50 ms. Above 13 Mbit/s it never was, so the rate froze with no cut, and an upload kept 13%.
- **Creeping up hides the upload.** A managed queue drops packets before it is long, so TCP gives way to a rate that grows slowly, and no delay ever shows. A step that builds 22 ms of queue before TCP can
  answer shows at once what share is left. The gentle regrowth, meant as a kindness, was the cause.
- **Short queues are seen only now and then.** Under 5 ms of jitter, queues of 8 to 14 ms went unnoticed for 15 s. So the sender must remember, and not wait to be told again.
- **TCP passed for jitter.** Its slow start is a short queue that comes back at a lower rate, which earned up to 30 ms of allowance. That is now earned only where delays are widely spread.

## What was tried

Of 216 settings behind PIE, CoDel and FQ-CoDel with a server up to 120 ms away, those in which the upload kept under half of the link:

| design | misses | what else happened |
| --- | --- | --- |
| Regrowth over 6 s | 21 | |
| The same with the bug mended | 18 | |
| Regrowth that doubles to 24 s at each cut (bug not mended) | 10 | A stalling radio and ordered jitter held a lone copy under their tests' limits. |
| A quarter of the best rate for 25 s, after a drop at a low rate (bug not mended) | 13 | Drops are too rare at 2 Mbit/s, and behind a queue for each flow. |
| Hold flat, let go at once, and step aside after two low cuts | 1 | 35 ms of jitter left a lone copy 5 Mbit/s of 10. |
| **The same, with short holds amid jitter** | 3, all of them 46 to 49% behind FQ-CoDel | |

The rows between the first and the last differ in other constants too, and a change of seed moves a count by two or three. Forgetting the allowance whenever the line seemed clear gained one or two settings, and
let ordered jitter hold a copy to 0.1 Mbit/s.

## What it costs

Mbit/s of a link of 10, as the mean and the least of eight seeds:

| | before | now |
| --- | --- | --- |
| A lone copy, 30 ms and 300 ms away | 8.6, 8.4; 8.4, 8.3 | 8.3, 8.2; 8.1, 8.0 |
| The worst of six stalling radios | 6.7, 5.5 | 6.9, 6.0 |
| 35 ms of ordered jitter, 300 ms away | 5.9, 4.2 | 7.2, 6.1 |
| The faster of two receivers, when the other has 1 Mbit/s | 7.6, 7.5 | 7.7, 5.7 |

The default cap of 8 Mbit/s hides the first row. Several tests of the model pass with little to spare: with six other seeds, 12 runs of a test failed before and 19 do now. Four of the new ones are of filling
any uplink to 75%, where the mean at 50 Mbit/s and 300 ms fell from 77% to that limit.

**Senders that share a downlink** take each other for a household, and all step aside together. That showed a second fault: each had only one chunk on order, so it rested for a round trip after every chunk.
With 120 KB chunks into one downlink of 10 Mbit/s, as the mean of six seeds:

| senders | before | holds alone | two chunks alone | **both** |
| --- | --- | --- | --- | --- |
| Four that know nothing of their uplinks | 7.2 | 5.6 | 8.5 | 7.3 |
| Six such | 7.7 | 6.4 | 8.4 | 8.1 |
| Four that have copied before | 7.6 | 7.3 | 8.6 | 8.1 |
| Six such | 8.3 | 8.4 | 8.6 | 9.0 |

Stepping aside only once a queue has dropped early gave the first row 8.1, and lost four settings behind CoDel. The household was put first.

**Stalls passed for an upload**, which the model had hardly shown. With real processes at 0.5% loss, one repair in eight then missed its time, where six of six had had 4 to 7 s to spare. On a machine that was short of processor time, senders stepped aside
for 25 s in five rings of six. So a copy does not step aside where 0.2% is lost with no queue, on a line of over 6 Mbit/s. A far upload can't be that fast at that loss.

| on such a line | households | repairs |
| --- | --- | --- |
| At any rate, no stepping aside | Five settings miss at 2 and 5 Mbit/s, where the upload itself causes that loss. | 0 of 4 in time, on an overloaded machine. There the regrowth of 6 s made 2 of 3. |
| Holds of 1.5 s, as amid jitter | A near upload keeps 31% at worst. | 11 of 11, with 3 to 6 s to spare |
| **The usual holds, and no stepping aside** | As before, but for three more misses with a server 250 ms away | 9 of 9, with 1 to 8 s to spare |

## Not mended

**A policer** leaves an upload 1 to 15% at the median. It shows no delay, and the 1 to 2% of loss that TCP causes there is what a lossy path has anyway. Making room after a burst of losses on a path that had been
clean gave the upload 30 to 65% where the copy came first, and often nothing where it came second. It also held a lone copy to half of its link, and failed the test of 3% random loss.

**A server 250 ms away** keeps as little as 32% behind CoDel, where it gets 60 to 92% alone.

**Several nodes on one line** make far less room than one. That showed when a test with a ring of two copies had to be given more nodes. These are real processes
and a CUBIC upload, behind an emulated PIE queue of 5 Mbit/s with a round trip of 40 ms, one run each on a busy machine. Alone, the upload got 4.7 to 4.8 Mbit/s.

| nodes that send | the upload beside 0.3.0, in Mbit/s | beside 0.4.0 | bytes dropped |
| --- | --- | --- | --- |
| 1 | 4.08 | 4.07 | 0.5% |
| 2 | not run | 1.10 | 4% |
| 3 | 0.31 | 0.31 | 28% |

The model is kinder. Over nine ways to stagger the starts, the upload keeps 80 to 90% beside one node, 35 to 82% beside two, 55 to 81% beside three, and 16 to 72% beside six.
The cause is not traced, nor why real nodes do worse. Each node keeps a quarter of its own best rate, and one that starts late may take the others' queue for the line's delay.
