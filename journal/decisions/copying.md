# Copying from every member

## The problem

At `720acaf` the owner alone pushed a range, over one TCP connection. On real links with loss, 100,000 keys took about 400 s.

## What was tried

`ringkeep-load bench links --measure handoff`: 16 nodes, 10 Mbit/s up and 50 down, and a leaving owner's range of 52 MB under 50 writes a second.
The floor is 8.4 s, at the receiver's downlink. Node IDs are random, and a run's other ranges compete for the same senders, so the bytes that
moved in all are given too. The machine was shared.

| design | seconds (MB in all) |
| --- | --- |
| The receiver pulls from all members, each over TCP (`de50983`) | 78 (140) |
| Over paced datagrams (`552deb6`) | 14.1 (58); 19.3 (155) |
| The longest of equal copies first, and short chunks ahead of the queue (`d9990f9`) | 16.4 (132); 16.0 (124) |
| A wider window, and copying before the handover (`447c766`, `c88cbac`, `22a9a9b`) | 11.2 (57); 13.5 (57); 15.5 (156); later 12.9 (56) and 13.2 (56) |

Having the owner tell each member which part to push was not built. Only the receiver sees which sender is slow, and what it already has.

With a 10 Mbit/s downlink the floor is 42 s. It took 51.9 and 73 s here, and 92 s for 57 MB on separate machines. Of the last two, 15 and 25 s
went on the catch-up after the swap: the slow downlink had shrunk the windows to nothing, so its thousand short requests went one at a time.
A window now keeps 64 KiB (`9f4fe37`), and two runs took 53.5 and 52.5 s, of which the catch-up was under 2.

**Wrong guess:** that the benchmark measured a copy. With placement by zones, three runs took 13.8, 8.8 and 2.5 s, and the last sent 3.5 MB: the
ring was still moving, and the newcomer had the records already. The tool now waits for rest, and says if it never came.

**Wrong guess:** that asking a second sender for any overdue chunk was cheap. In a small range every chunk is on order at once, and a
scripted copy sent a fifth too much. Only an idle sender is asked now, and under 1% of a copy's chunks arrived twice in the two runs that were traced.

Deflate at level 3 left 36% of a Debian package catalog (857 records, shuffled, in chunks of 64 KiB, by zlib). The benchmark's values are random.

## Hollow members and gets

Simulated on `wan.json`: 2,000 gets of one range of seven, whose replacements were kept from being filled.

| hollow members | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| p50, p99 in ms | 137, 242 | 142, 294 | 193, 297 | 243, 547 |

A hollow member can't count toward a sweep that it hasn't had, as a later owner could then miss a write that the sweep carried. So the cure is
to be hollow rarely: joins and leaves copy first, and three replacements are filled in turn, which ends the worst case three times as soon.

## Outages

When a region goes, replacements are seated at once, since votes are what keeps a range up. Their copies can wait, if a range has five.

`an_outage_is_copied_slowly_and_its_end_costs_next_to_nothing` cuts off 8 of 32 simulated nodes for a minute. Shares are of the bytes that they held.

| | copied meanwhile | copied on their return |
| --- | --- | --- |
| At full speed | 24% | 78% |
| Gently | 9% | 93% |
| Gently, and old copies are refreshed at once (`90fdd7f`) | 9% | 1.2% |

**Wrong guess:** that a returning node's copy would simply be compared. It could not be touched until it was retired, and it was not retired
until the hollow replacement was full, so the whole copy was made after all.

Gentle copying ends after about ten minutes. A first version went on for an hour, which is too long for nodes that are gone for good.

## Ranges lost in a year

For 20,000 nodes at R = 7, 5% of them lost an hour, and independent crashes, by [the formula](replica-count.md). These are estimates.

| event | time that matters, on real links | ranges a year |
| --- | --- | --- |
| Four members die before one replacement votes. | 8.9 s, the slowest seen on one machine | 0.0023 |
| Four die during a copy, so that no more can be replaced, and then three more. | 55 s for 344 MB; 300 s taken, for slow downlinks | 0.0001 |
| All seven full copies die during a copy. | The same | under 0.000001 |

## A repair that took too long

Ten real nodes with `wan.json`'s delays and loss beneath the kernel lost one of theirs, 15 s after the delays began. About one repair in six missed 10 s plus 1.5 times the floor. Each node's bytes sent and
received were printed every 2 s.

- **A range was copied twice:** 243 MB were sent to repair 156. The dead member's seat went to the best place by the positions known so far. More positions came, the best place became plain ring order by chance, and ring
  order was always due at once. That now holds only where all candidates are in one place.
- **The last copies crawled:** 9 MB took 5 s with six senders idle. A source dropped a pull that had waited 2 s behind more urgent ones, and said nothing. The puller asked again after 4 or 5 s, with half the window. The source now
  hands the pull back, by a message that 0.2.0 already takes that way. Simulated, the time that senders stood idle fell from 8.9 s to 7.5, of which 6 are the dead member's grace.

| seconds to spare, in each run | |
| --- | --- |
| Before | −6, 5, 4 |
| With the first mend | 7, 2, 2, 3, 1, 3, 5, 4 |
| With both | 4, 7, 4, 6, 7, 5 |

Copying during the grace would save 4 s more. It was not built, as a restart within those 6 s now costs no copy.
