# Reads wait for a full line, and reports don't

[The flash crowd's test](../figures/a-flash-crowd-collapsed-in-ci.md) failed: seed 2 served 86.7%, and 3 to 7% of seeds met the figures. The guess was the 20 bytes of sum in each report.

## What filled the lines

Each node's offered bytes were counted by kind, each second, on seeds 1 to 3. A line carries 250 KB/s. The guess was wrong: the top key's members offered 700 to 2,000 KB/s, and sums were under 4% of that.

| what | KB/s at one member | why |
| --- | --- | --- |
| Reports of lesser keys | 200 to 450 | A queue of 0.3 s made every reader ask again, of all members. A member got 1,000 to 2,400 reads a second for about 400 gets, and dropped most of its reports. |
| Reports with a roster | 300 to 900 | After the deaths every guess is wrong. The roster put the report, with its state and record, into the last class, where it was nearly always dropped. |
| Detours and lookups | 200 to 600 | Silence was taken for a cut, or for the wrong members. |
| Accepts | 80 to 150 | Half were for dead members. Gets that lacked a quorum also had the orderer write their keys. |
| The top key's hubs | 20 to 30 | They were ignored past the key's share, so their readers went to further hubs. |

## The design

A member holds the *reads*, one for each reader and key, and makes a report only when the line has room. It says that its line is full, and readers then stop doing what helps only against a cut.
[The send budget](../../docs/internals/budget.md#reads-that-wait) has the rules. No rule of safety is touched: a report is still made after its read came.

Each row adds to the one above. "Slow" is the share of gets over 1 s, from 10 s after the deaths, on seeds 1, 2 and 3. The figures are under 1% slow, and no failed get. One run each.

| change | slow | failed gets |
| --- | --- | --- |
| None | 20%, collapse, collapse | 858, and over 1% on the others |
| A backlog in which repeated reads go first, in order; no roster on a late report; thrifty retries | 21%, collapse, 22% | 0, over 1%, 818 |
| Instead, by the gets that wait; one source; no lookup, relay or orderer for want of a quorum; no detours' copies, dead members' accepts or hubs' work on a full line; replies get twice the share | 0.5%, 6%, 10% | 0, 76, 0 |
| A mending range's members are asked whatever they grant; hot keys get a quarter of the line | not run, 8%, 0.1% | not run, 65, 0 |

The changes within a row were not measured apart. As merged, 10 of seeds 0 to 15 meet the figures, and the least served is 99.98%.

## Tried and dropped

| option | result |
| --- | --- |
| Repeated reads first, in order of arrival | The top key's hubs waited behind a thousand single gets, for 8 s and more. |
| Ask a bare quorum when a member's line is full | 23% slow on seed 1, against 21%, and 36 failed gets against none. |
| Pause datagrams for a long sweep, which otherwise gets only what they leave | No gain on seeds 2, 3 and 4: 13%, 0.7% and 0.04% slow, against 8%, 0.1% and 0.01%. |
| Leave the sum out of reports | Not built. It would save about 13% of a bare report, and need a new rule of safety. |

## What is left

In seed 2, four survivors hold about 8% of the ring's keys, with a dozen of the 60 most read. Their lines can't carry that until the dead are replaced, and writes and seals there take seconds.
