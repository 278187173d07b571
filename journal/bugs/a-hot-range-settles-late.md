# A hot range settles late

`hot-key` sends 20,000 requests a second to one key, 200 of them writes, on lines of 10 Mbit/s, and kills a member. It was a known issue only for a few failed requests.
In one run its range then stayed `moving` until 42 s after the kill, against promise 8. Three members in turn had logged that they answer much later than their fellows. No answer was wrong.

Nine runs of each build, three at a time on ten cores, one build after the other:

| | 8eb7120 | 8ce5958 |
| --- | --- | --- |
| Runs that broke promise 9 | 1 | 5 |
| Runs that broke promise 8 | 0 | 1 |
| Failed requests in the median run, excused ones too | 70 | 2,308 |

So it was a regression. `internet-orderers-replaced` and `internet-retries-narrow` looked alike.

## The cause

Each node's `ringkeep_message_sent_bytes_total` was read every 2 s. The owner sent 750 to 1,000 KB/s of kind `write`, on a line of 1,250. Any fault then filled it, the owner passed for slow, and each stand-in got the same load and went the same way.
Every accept had 16 notes, about 500 bytes, and the pacing of a busy key counted only its value.

The notes were only the first third of it. With them gone, counters in the owner still showed 650 KB/s of first copies: 57% values, 18% trails and 10% orders for receipts. So the owner had to send fewer copies too.

## What was changed

The rows add up. Each cell is one run of a release build on four cores, with new IDs, so a factor of two means little. It gives the failed requests, and in brackets those that break promise 9.

| change | `hot-key` | `internet-orderers-replaced` | the owner's writes there, KB/s |
| --- | --- | --- | --- |
| None, at 4672ea5 | 2,937 (33) | (6,737), and settled late | 900 to 1,000 |
| An accept leaves out the notes that its member has, and a write that a later one has overtaken is not sent again | 83 (0) | 483 (294), and settled late | 750 to 900 |
| A copy goes again only to a member that has voted for a later one, or is silent | not run | 258 (37) | 700 to 900 |
| A busy owner sends to the nearest half, and each of those passes it on to one more | 95 (0) | 397 (45) | 450 to 600 |

With the mends for tags, and a central orderer, `hot-key` passed three runs of three, with 86, 68 and 67 failed requests, and `internet-retries-narrow` passed its one run. Both are ordinary scenarios now.
`internet-orderers-replaced` settled in time, and failed 340 (81). No scenario may settle late any more.

**How much to leave out.** Counting from a member's last vote spares nothing, as 30 writes are under way at 200 a second. Counting from the accept before breaks at each lost packet.
So an accept covers two. A member that still can't restore it says so, and is sent all since its last vote, and failing that the whole record. A hash shows that the result is the owner's record, so no rule changed.
The same carries [a set's edits](../decisions/sets-and-counters.md#speed), and spares the value of a write that leaves it alone.

**Passing on** does not use relayed messages. Their receiver would take the direct path for broken, and ask for a detour, which doubles every copy.

**A wrong guess.** The flood in `internet-retries-narrow` was put down to full lines. It went on with lines half empty. A probe with a fresh key every 2 s got `cannot_tell`, which that scenario's clients retry ten times a second.
[That has its own entry](../decisions/old-tags-need-no-dates.md).

## Still open

- A few writes are refused early while an owner works off a backlog, and two of 130,000 requests ended unknown as a killed owner restarted. Neither is traced.
- The budget's gauge reads three to six times the line until it first meets it, so the first seconds of an overload queue in the modem.

This adds about 430 lines to the core, and takes out 40.

## Later runs, at 0.4.1

The machine was shared: in one sample its cores lost about 60% of their time to other guests. None of these failures was traced, and all stay open.

| scenario | set-up | passed |
| --- | --- | --- |
| `internet-retries-narrow` | Short, alone on six cores, with its data in memory | 2 of 2, healing in 16 and 21 s |
| | Short, on a busy disk, beside one more ring, with debug assertions and [a shorter last wait](writes-are-refused-as-a-cut-heals.md) | 0 of 3 |
| | Short, on that disk, three at once | 0 of 6 |
| | Full, on that disk, alone | 0 of 1, by 66 requests of 244,000 |
| `internet-orderers-replaced`, `internet-handoff-narrow` | Full, on that disk, two at once | 0 of 1 each. Both also settled late. |
