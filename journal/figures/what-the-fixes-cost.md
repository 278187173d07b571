# What the fixes of 0.3.0 cost

a18be24 against 7ab575c, in turn, three runs each, on an idle machine of 32 AMD EPYC cores. Every history was linearizable. Commands follow `ringkeep-load bench`.

| `t1 --nodes 100 --seconds 20 --keys 10000`, in ms | a18be24 | 7ab575c |
| --- | --- | --- |
| Gets, median | 130, 135, 135 | 130, 130, 128 |
| Gets, p99 | 295, 248, 248 | 248, 249, 294 |
| Writes, median | 183, 203, 194 | 229, 206, 233 |
| Writes, p99 | 354, 478, 357 | 677, 534, 612 |

| `throughput --seconds 3 --rate 200000` | a18be24 | 7ab575c |
| --- | --- | --- |
| Thousands of requests a second, to within 10% | 259, 238, 336 | 283, 238, 283 |
| Microseconds of processor time a request, at 200,000 | 23.9, 24.0, 24.5 | 24.2, 26.7, 24.9 |
| Thousands of requests that failed at 400,000 | 0, 192, 0 | 60, 338, 142 |

Each p99 of writes rests on about eight of them. No fix was timed alone, but the slower writes fit [the reading of the owner's clock](../bugs/slow-clock-hid-a-late-write.md).
Among 100 nodes many writes find that clock known. Among 20,000 hardly any will, so the median there should rise by a whole round trip, about 134 ms. That was not measured.

More requests failed under overload in each pair. The later commit's runs also waited longer for their host's processors, so the cause is not known.

## With the later fixes

a18be24 against c924ac7, in the same way. Every history was linearizable.

| | a18be24 | c924ac7 |
| --- | --- | --- |
| Gets, median | 130, 132, 129 | 134, 131, 131 |
| Gets, p99 | 244, 247, 296 | 249, 248, 295 |
| Writes, median | 190, 187, 184 | 214, 205, 209 |
| Writes, p99 | 369, 353, 377 | 618, 612, 614 |
| Thousands of requests a second | 308, 400, 367 | 218, 308, 283 |
| Microseconds of processor time a request | 23.8, 23.9, 23.7 | 24.6, 24.3, 24.7 |
| Thousands of requests that failed at 400,000 | 0, 0, 0 | 274, 32, 0 |

Peak throughput was lower in every pair, by 23% at the median. How much of that is real is unsure, as a18be24 itself gave 238 to 336 above. This time both waited alike for their processors.

## With the fixes of leaves, recoveries and stalls

a18be24 against f9120e0, in the same way, with both benchmarks in each run. Every history was linearizable.

| | a18be24 | f9120e0 |
| --- | --- | --- |
| Gets, median | 109, 131, 134 | 134, 111, 131 |
| Gets, p99 | 247, 296, 298 | 295, 297, 248 |
| Writes, median | 183, 190, 201 | 232, 212, 208 |
| Writes, p99 | 356, 340, 395 | 620, 616, 617 |
| Thousands of requests a second | 336, 336, 336 | 336, 283, 200 |

Peak throughput was 16% lower at the median, and 40% in the worst run, which also waited four times as long for its processors. The cause is not known.

## With the last fixes

a18be24 against 9487cc0, in the same way. Every history was linearizable.

| | a18be24 | 9487cc0 |
| --- | --- | --- |
| Gets, median | 133, 111, 134 | 166, 130, 132 |
| Gets, p99 | 246, 250, 244 | 299, 247, 248 |
| Writes, median | 187, 187, 190 | 251, 210, 213 |
| Writes, p99 | 453, 382, 473 | 652, 653, 615 |
| Thousands of requests a second | 259, 400, 336 | 238, 283, 283 |

Peak throughput was 16% lower at the median, and 29% in the worst pair. The first pair waited seconds for its host's processors.
