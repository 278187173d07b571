# Scans take turns

**The problem.** `count` and `export` ask for 32 pages at once. A node read them all before it looked at any other input, and its port then wrote them all out.
Another client's gets had a p99 of 40 to 70 ms on loopback.

| option | verdict |
| --- | --- |
| Fewer pages at once | Not chosen. A long line needs them, and several commands add up. |
| Read a page in slices, between other inputs | Not chosen. A page is its orderer's copy at one moment, which one confirmation covers. Slices would need a new rule. |
| Read pages on another thread | Not chosen. The same, and that thread would need the guard's prints. |
| **One page a turn, and short pages while scans wait** | Chosen. A scan that waits has not begun, so no rule sees it. A lone listing keeps its long pages. |

**A wrong guess.** Turns at the orderer alone only took the p99 to 25 to 30 ms for `count`, and 28 to 47 for `export`: three orderers make pages faster than one port writes them out.
So the port stands back before each page too. [The figures](../figures/bulk-work.md) have the result.
