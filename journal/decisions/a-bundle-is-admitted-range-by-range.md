# A bundle is admitted range by range

**The problem.** [Four bugs](../bugs/bundles-skipped-four-gates.md) had one shape: bundles had a path of their own, beside the gates of lone writes. The port can't know where ranges end, so a bundle may be two ranges wide, and admission went by its first key.

| option | verdict |
| --- | --- |
| Count a bundle as its writes, under its first key | Not built. A full room would then refuse the next range's keys with the dead one's. A bundle that only ends in a dead range would count nowhere, and one served write would clear that range of being stuck. |
| Keep each write's key in admission, and end them one by one | Not built. It costs a hash and an entry for each write of every import. |
| Break a held bundle into lone writes | Not built. Those cost 21 messages each, just when the line is full. |
| **Cut the bundle by likely range before admission** | Chosen. The forwards did that cutting already, one step later. Each share has a ticket, and passes every gate as any request does. A share of one write is a lone write. |

At the port:

| option | verdict |
| --- | --- |
| Begin all bundles at once, and again when they are refused | Not built. A new gateway guesses 10 Mbit/s, so the whole batch would be in the transport before any hold, and would end unknown on a slow line. |
| **A bundle is a call of the sequencer** | Chosen. The second runner and its limit of 1 MiB are gone. The first window stays 256 KiB, and not the 64 KiB of long values, so a batch of `import` still begins whole. |

## One limit on requests in hand

A gateway had a second refusal beside that limit, for lanes that their machine holds up. It read the counters of the metrics.
Admission now says itself what held its line, and one function gives the limit. The rule is the same, so its gain is too.

A limit of 0.3 s of output at all times would be simpler. But a site's whole load may wait while a new gateway's window opens, when it has served nothing: 68,000 a second for a round trip or two is over the 16,384. It was not tried.

## Naming the gate

No refusal said which of some 25 places had made it. `Failure::Overloaded` now has one of eight gates, which the message gives. The status, the code and the start of the text are as they were.
