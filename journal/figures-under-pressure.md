# Where the figures since 0.2.0 come from

| figures in [scale](../docs/scale.md) | commit |
| --- | --- |
| 4,500 processes, first run | `1b78e23` |
| The second run, and most simulated rows | `8c1246a` |
| Simulated `flash`, `contended` and cities | `59a5455` |
| The simulated cut, and `rough` churn | `f1f4c4b` |

We ran 4,500 processes, with `flash` at 20,000 requests a second, because its top key then has the full ring's load at under a quarter of the cost.
It does not show what the news of a cut costs 20,000 nodes.

## What the real runs showed

The simulator now agrees with real processes when calm: 145 / 295 ms against 152 / 304 for gets, and 186 / 348 against 193 / 353 for writes. The ring came through the cut both times,
and 45 s after the healing it served as before, but for one generator. 0.2.0 did not, though at 20,000 nodes.

The return is still slow, and the simulator says so only when hosts share processors. `vmstat` has the eight cut-off machines at 2 to 10% idle for the whole cut, against about 50% before it.
So they start their return with full processors. [That has since been counted and mended](a-region-on-busy-hosts.md).

The second run's calm p99 of 2.4 s looked like a regression. Split by machine, it was one generator, on a machine that was 5 to 9% idle before any fault, where the others were 30 to 75%.
Its waits were seconds for every kind of request, and the other 29 had the first run's figures. The docs give both.

## Open, and not traced

| what | how to see it |
| --- | --- |
| Under `rough` churn, `0217d273..02299bf4` is still owned by its owner's successor at the end. The p99 of gets stays near 602 ms, which looks like one timeout. | That row |
| With three of seven members stopped and still being copied to, the p99 of gets is 560 to 800 ms. It was over 700 in 2 of 9 runs at `8c1246a`, and 4 of 5 at `f1f4c4b`. | 20 real nodes on the emulated internet, with copies capped at 0.25 Mbit/s |
| One repair in six took 58 s for 120 MB, where the others took 32 to 39 s for 150 to 190. | 10 real nodes, with delay and loss beneath the kernel |

## Campaigns

Each used seeds that had never run. None gave a wrong answer.

| commit | seeds | failed |
| --- | --- | --- |
| `f2c97ea` | 155,000 | 4 |
| `1ffa8c0` | 201,000 | 3, mended by `1673a8d`, `a4f21ed` and `55b15a8` |
| `f1f4c4b` | 201,000 | 2, both open |

| seed | what its trace shows |
| --- | --- |
| 8500612310 | Nine seconds after the last fault, an entry node sends a write to `a37635c5`, a former owner that was destroyed. Nobody gets it, and it ends as unknown 1.8 s later. |
| 8500615329 | At 17.7 s `cfd6cd41` seals a roster without its successor `d1460f60`, and has not seated it again 32 s after the last fault. The two stabilize with each other to the end. |

Both also fail at `8c1246a`, so the last three mends did not cause them.

## A revoked node that blamed its network

`a_replacement_key_governs_the_ring_and_the_retired_one_does_not` failed once: the log said that the node was revoked, and `status` did not. The only code that withdraws that
problem does so while the node is ready, and a restarted gateway was routing by the peers that it remembered. A revocation now stays until a round of greetings meets none.
This is from reading the code, as 40 more runs without the change all passed.
