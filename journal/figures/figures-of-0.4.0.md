# The figures of 0.4.0

This has every run behind [performance](../../docs/performance.md) and the simulated part of [scale](../../docs/scale.md). Each sitting had a fresh virtual machine of 32 AMD EPYC cores.
Names are those of `bench/figures.py`. Waits are p50 / p99 in ms, and runs are in their order. Every run that ended was linearizable.

## Choosing the size

[A thousand real nodes](large-runs-of-0.4.0.md#what-one-machine-showed) had measured only the emulator. These trials had 30,000 keys and 60 s, one run each. None of 0.4.0's or 0.3.0's requests failed, and the emulator was never 15 ms late.

| build | nodes | gets | writes | through two gateways: gets | writes |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 400 | 134 / 251 | 283 / 674 | 107 / 169 | 147 / 323 |
| `a91052c` | 400 | 130 / 249 | 150 / 319 | 107 / 160 | 128 / 192 |
| `8455305` | 600 | 132 / **295** | 156 / 321 | 107 / 169 | 128 / 198 |
| Baseline | 500 | 473 / 957 | 538 / 1,063 | | |

A first pair at 600 was cut off by my limit of 165 s: forming and loading that ring take two minutes. To fit six turns into 20 minutes, the final runs have 20,000 keys and 46 s.
The p99 of gets lies beside a gap in this network's round trips, so it reads about 250, or 280 to 295, in real runs and simulated ones alike.

## The main job

`wan` had 11 CPUs and `gateways` 8. The other 13 ran the baseline in 0.3.0's turns, and `sim-full` and the editors in those of `2f0aa1c`.

| run | gets | writes | failed | failed or over 1 s, % | bytes a second: median, mean, most | µs a request | MiB | emulator late by, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `wan`, 0.4.0 | 131 / 251 | 151 / 321 | 0 | 0 | 8852 / 10273 / 56298 | 2519 | 26.7 | 17 |
| | 130 / 249 | 151 / 321 | 0 | 0 | 7963 / 10310 / 62855 | 2574 | 26.5 | 7 |
| | 131 / 249 | 150 / 321 | 0 | 0 | 8340 / 10181 / 48535 | 2425 | 26.8 | 7 |
| `wan`, 0.3.0 | 132 / 250 | 286 / 668 | 0 | 0 | 9484 / 10769 / 72839 | 2478 | 22.4 | 10 |
| | 132 / 250 | 286 / 662 | 0 | 0.001 | 9273 / 10600 / 47199 | 2438 | 22.5 | 9 |
| | 132 / 280 | 290 / 677 | 0 | 0.003 | 9349 / 10742 / 55623 | 2313 | 22.4 | 10 |
| `wan`, baseline | 481 / 964 | 545 / 1057 | 1 | 0.92 | 22886 / 25967 / 258482 | 4926 | 15.6 | 0 |
| | 506 / 1037 | 568 / 1164 | 0 | 1.33 | 22634 / 26027 / 240050 | 4883 | 15.6 | 0 |
| | 493 / 1004 | 562 / 1137 | 0 | 1.14 | 22816 / 26371 / 257420 | 4685 | 15.6 | 0 |
| `gateways`, 0.4.0 | 107 / 168 | 129 / 193 | 0 | 0.001 | 4240 / 6129 / 39464 | 1533 | 26.1 | 7 |
| | 109 / 173 | 131 / 272 | 0 | 0.001 | 4393 / 6096 / 37222 | 1580 | 25.8 | 7 |
| | 107 / 169 | 128 / 201 | 0 | 0 | 4853 / 6106 / 34030 | 1490 | 26.1 | 7 |
| `gateways`, 0.3.0 | 107 / 166 | 137 / 325 | 0 | 0 | 6548 / 7685 / 33600 | 1588 | 21.9 | 10 |
| | 107 / 169 | 146 / 335 | 0 | 0 | 6646 / 7694 / 37911 | 1567 | 21.9 | 10 |
| | 107 / 167 | 149 / 334 | 0 | 0.001 | 6642 / 7682 / 41385 | 1477 | 22.0 | 9 |

The machine waited 94 s in all for its host's processors in 0.3.0's second turn, and 34 s in 0.4.0's. In the others that was 2 to 17 s.

## 20,000 simulated nodes

| build | seed | gets | cold p99 | writes | failed or over 1 s, % | bytes a second: median, mean, most | addresses: median, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `2f0aa1c` | 1 | 137 / 293 | 245 | 149 / 317 | 0.0002 | 7325 / 10258 / 389418 | 870 / 4102 |
| | 2 | 138 / 261 | 245 | 150 / 318 | 0.0002 | 7315 / 10235 / 407220 | 870 / 3465 |
| | 3 | 137 / 260 | 246 | 149 / 318 | 0.0002 | 7391 / 10342 / 326696 | 873 / 3440 |
| 0.3.0 | 1 | 137 / 294 | 245 | 335 / 672 | 0.0001 | 9106 / 11476 / 378937 | 867 / 4159 |
| | 2 | 138 / 268 | 245 | 340 / 673 | 0.0003 | 9185 / 11532 / 376305 | 875 / 3529 |
| | 3 | 137 / 266 | 246 | 337 / 673 | 0.0004 | 9122 / 11507 / 336149 | 873 / 3438 |
| `8455305` | 1 | 137 / 293 | 245 | 149 / 317 | 0 | 7361 / 10334 / 389886 | 873 / 4275 |
| `1c333ce` | 2 | 138 / 262 | 245 | 150 / 318 | 0.0003 | 7349 / 10284 / 390539 | 873 / 4026 |
| `1c333ce`, `flash` | 1 | 162 / 305 | 245 | 149 / 318 | 0.0005 | | |
| `1c333ce`, `contended` | 1 | 141 / 308 | 245 | 151 / 321 | 0.0003 | | |

## Editors

A lone increment had read 236 ms, against a target of 160. That was one key through one node, so it was one path's wait. From every node, over 96 keys, it is 131.

| | `a91052c`, a trial | `2f0aa1c` | | |
| --- | --- | --- | --- | --- |
| An increment, alone | 129 / 272 | 133 / 273 | 131 / 274 | 130 / 273 |
| 48 editors: a second; waits | 301; 143 / 287 | 301; 144 / 290 | 297; 147 / 289 | 271; 162 / 301 |
| An addition, alone | 130 / 276 | **249 / 3,991** | 132 / 278 | **183 / 3,285** |
| 48 editors | 285; 151 / 300 | 269; 163 / 307 | 271; 163 / 313 | 286; 151 / 297 |

**The slow additions are not traced.** They come straight after 96 sets of 60 KB were made through all nodes at once, which fills the uplinks for a while. The 48 editors, who came next, were quick.

## Import and export

`bench/archivist.py` on 14 CPUs, at `9bd2171`. All of 0.3.0's runs came first, so they were not in turn, and the host took 80 s of processor time in 0.4.0's against 3 in those. Records a second:

| values | build | `import` | `export` | gzipped | `--keys-only` | `SCAN` | `--since` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 500 B, in thousands | 0.4.0 | 34, 39, 43 | 203, 251, 313 | 205, 281, 334 | 591, 687, 1146 | 313, 457, 476 | 365, 374, 400 |
| | 0.3.0 | 48, 57, 56 | 241, 319, 326 | 277, 320, 349 | 866, 1266, 1433 | 396, 589, 615 | 368, 390, 396 |
| 64 KiB, in thousands | 0.4.0 | 2.8, 3.0, 3.2 | 2.8, 3.3, 3.5 | 2.8, 3.2, 3.3 | 40, 34, 39 | 20, 25, 28 | 3.7, 4.6, 4.5 |
| | 0.3.0 | 3.3, 2.9, 3.4 | 3.1, 3.5, 3.9 | 3.2, 3.0, 3.1 | 34, 29, 37 | 28, 28, 30 | 4.7, 5.0, 4.9 |
| 1 MB | 0.4.0 | 148, 164, 162 | 207, 247, 225 | 204, 219, 212 | 3452, 3200, 3009 | 2324, 2417, 2234 | 234, 252, 248 |
| | 0.3.0 | 163, 171, 137 | 238, 243, 241 | 171, 169, 166 | 4052, 3109, 3026 | 2828, 2463, 2408 | 324, 314, 273 |

## Real links

Three runs of `links` for each release went on beside those imports. I gave them 300 s, which was too little: all of 0.4.0's and two of 0.3.0's were cut off with no figures.
The one that ended had gets of 129 / 226, writes of 179 / 516, slowest puts of 0.5 s for 64 KiB and 1.8 s for 1 MiB, and a handoff of 14 s with a longest wait of 0.73 s.
A later run of `72c1a8d`, alone but on a busy machine, ended in 248 s, and is the manual's. So the limit was near, but what held up the other five is not known.
A run of 0.4.1 with no such limit ended soundly in 315 s. It spent 100 s of that in the tool's wait for the ring to rest before the handoff, so a sound run can pass 300 s.

## Throughput

A first comparison, of `a91052c`, had the trials of 400 and 600 nodes on other CPUs and the same disk.

| | `a91052c` | 0.3.0 |
| --- | --- | --- |
| `r3`, in thousands a second | 119, 168, 168 | 238, 218, 308 |
| `http` | 57, 62, 73 | 48, 80, 80 |
| `fixed`, at 100,000 a second: waits | 11 / 23, 14 / 30, 12 / 28 | 4.9 / 11, 8.3 / 18, 6.2 / 14 |
| Its µs a request | 45, 47, 46 | 50, 46, 48 |

So waits had doubled at equal processor time. On four cores of a busy machine, at 40,000 a second, that showed only with hot keys. Medians were 9 and 17 ms against 0.3.0's 6.6 and 8.3, and with even keys 6.6 and 9.1 against 7.7 and 15.
[A profile](what-trails-cost.md#where-the-time-goes) points at a hot key's notes.

The published comparison is of `2f0aa1c`. `r3` and `fixed` had only an idle ring and the simulator beside them. `http` and `r7` then shared the disk with `many-keys` and `memory`. etcd ran alone, after each turn of 0.3.0, with steps of 5 s where the others had 3.

| | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| `r3`: thousands a second; µs a request | 200, 218, 183; 26, 25, 28 | 308, 308, 238; 17, 18, 22 |
| `http` | 73, 73, 52; 74, 74, 101 | 104, 95, 87; 57, 60, 62 |
| `many-keys` | 160, 160, 160; 33, 32, 33 | 207, 207, 269; 24, 25, 20 |
| `r7` | 78, 93, 101; 67, 58, 52 | 202, 202, 170; 27, 27, 31 |
| `fixed`: waits | 12 / 25, 11 / 26, 11 / 24 | 4.0 / 11, 4.5 / 11, 7.3 / 17 |
| Its µs a request | 47, 46, 46 | 50, 50, 45 |
| `idle`: bytes a second; % of a core; MiB | 644, 652, 655; 0.21, 0.21, 0.20; 24.9, 24.8, 24.7 | 554, 557, 555; 0.17, 0.17, 0.18; 21.0, 21.1, 21.0 |
| `memory`: MiB; the median peak; the highest | 55, 58, 62; 118, 113, 123; 122, 114, 141 | 46, 42, 45; 80, 86, 80; 83, 92, 96 |

etcd served 40, 40 and 48 thousand, at 116, 116 and 99 µs.

**Two losses are not traced:** the halved rate at R = 7, and the peak of memory. That peak had been [given as 50 MiB](figures-before-0.4.0.md#a-quiet-node) for a build before 0.3.0.

## Smaller simulated rings

| seeds 1, 2, 3 | `2f0aa1c` | 0.3.0 |
| --- | --- | --- |
| `sim-wan`: gets; writes | 128 / 247, 128 / 247, 129 / 245; 149 / 317, 148 / 318, 151 / 318 | |
| Its median node's bytes a second; the mean | 7317, 7259, 7446; 9459, 9473, 9423 | |
| `sim-gateways` | 105 / 164, 104 / 166, 105 / 165; 126 / 239, 125 / 188, 126 / 202 | |
| `sim-open` | 128 / 245, 128 / 244, 128 / 245; 150 / 318, 149 / 318, 149 / 318 | 128 / 245; 339 / 674, on seed 1 |
| `sim-homes` | 130 / 279, 129 / 246, 128 / 246; 152 / 319, 151 / 320, 150 / 319 | 130 / 250, 128 / 245, 128 / 245; 340 / 674, 333 / 673, 342 / 675 |
| `sim-cities` | 139 / 313, 142 / 319, 141 / 312; 172 / 358, 174 / 357, 174 / 358 | 140 / 312, 142 / 318, 140 / 313; 344 / 810, 356 / 816, 352 / 800 |
| `sim-hidden` | 134 / 275, 134 / 275, 138 / 274; 166 / 336, 166 / 339, 179 / 339 | |
| Its open nodes' KB a second | 22.9, 23.7, 23.5 | |
| `sim-kills`: the longest get | 537, 424, 536 | 693, 476, 607 |
| Writes resume: median; worst | 811, 860, 905; 1067, 973, 1324 | 978, 842, 957; 1310, 1197, 1323 |
| `sim-die-200` and `sim-die-470`: failed | 0, 0, 0 | |

On the main job, real waits are within 4 ms of the simulator's at the median run. Real nodes send more: 14% for the median one, and 9% for the mean. So the simulated median meets its 8 KB/s, and the real one does not.

At `1c333ce`, seed 1 also had no failed write for `restart` or `leave` at either rate, and 0.007% failed or slow in `sim-rough`.
