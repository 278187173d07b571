# Bulk work, and what stops it

Three runs each of `bench/loopback.py` on a quiet 32-core AMD EPYC machine, in turn with `030ce414`. Records have 500 bytes.

| records a second: median (range) | `030ce414` | with [bundles](../decisions/bundles.md) |
| --- | --- | --- |
| Import, three nodes | 40,400 (32,900 to 41,900) | 50,900 (50,900 to 51,400) |
| Import, a lone node | 12,500 (12,300 to 12,800) | 62,600 (55,700 to 67,400) |

A lone node had measured no round trip, so it took itself for a home across the internet, and admitted requests by an uplink that they never cross.
