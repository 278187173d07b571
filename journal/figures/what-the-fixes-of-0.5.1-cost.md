# What the fixes of 0.5.1 cost each interface

`57367827`, which is 0.5.0, and `e3a77a0f` ran in turn on a quiet machine of 32 cores, three times each, built without link-time optimization.
`bench/loopback.py` and `bench/interfaces.py` ran side by side, on six or seven cores each and one disk. So rates are lower than [the published ones](../../docs/performance.md), and only a pair can be compared. Every answer was checked.

A cell is the median with its range. CPU is in µs for a record: of all three nodes, and then of the client.

## Bulk work

| thousands a second | 0.5.0 | fixed | nodes' CPU: 0.5.0; fixed | the command's |
| --- | --- | --- | --- | --- |
| `export`, 20 B | 494 (382 to 517) | 372 (291 to 454) | 4.4; 5.3 | 1.4; 1.6 |
| 500 B | 281 (268 to 291) | 208 (196 to 241) | 7.5; 10.0 | 4.5; 4.7 |
| 64 KiB | 3.3 (3.2 to 3.3) | 3.2 (2.9 to 3.3) | 580; 613 | 332; 345 |
| `import`, 64 KiB | 1.37 (1.26 to 1.54) | 1.32 (1.32 to 1.46) | 2,380; 2,280 | 302; 315 |
| `follow --all`, 20 B | 164 (131 to 165) | 152 (143 to 196) | 8.8; 8.8 | 1.6; 1.8 |
| 500 B | 90 (90 to 98) | 88 (86 to 89) | 13.7; 15.0 | 3.6; 3.4 |
| 64 KiB | 1.9 (1.6 to 3.0) | 1.8 (1.8 to 2.0) | 513; 588 | 156; 157 |
| The same into an archive, 20 B | 107 (106 to 178) | 128 (96 to 146) | 12.2; 10.4 | 1.8; 1.9 |
| 500 B | 104 (102 to 109) | 85 (70 to 94) | 13.5; 16.9 | 3.7; 3.8 |
| 64 KiB | 1.9 (1.3 to 2.1) | 1.5 (1.4 to 1.7) | 582; 579 | 184; 201 |
| `history` over that archive, 20 B | 1,180 (856 to 1,369) | 1,028 (1,023 to 1,087) | | 0.8; 0.9 |
| 500 B | 654 (529 to 681) | 497 (456 to 516) | | 1.5; 2.0 |
| 64 KiB | 21.9 (20.2 to 23.1) | 18.8 (18.2 to 19.3) | | 45; 53 |
| `delete --from`, 20 B | 27 (27 to 30) | 25 (19 to 27) | 86; 95 | 5.9; 6.5 |
| 500 B | 28 (28 to 30) | 27 (22 to 27) | 81; 88 | 7.1; 8.6 |
| 64 KiB | 3.6 (3.5 to 3.8) | 3.2 (3.1 to 3.3) | 372; 413 | 88; 170 |

The script that gathered these cut off the lines for imports of short values.

## Requests

| thousands of gets; of puts a second | 0.5.0 | fixed | nodes' CPU for a get: 0.5.0; fixed | for a put |
| --- | --- | --- | --- | --- |
| Redis, 500 B | 57; 8.3 | 52; 7.6 | 34; 32 | 191; 193 |
| HTTP/1.1 | 18; 5.7 | 17; 5.3 | 82; 92 | 297; 308 |
| HTTP/2 | 42; 9.2 | 40; 6.1 | 55; 60 | 230; 280 |
| Batches of 16 | 50; 9.7 | 47; 5.8 | 37; 40 | 185; 219 |
| The command, one at a time | 0.12; 0.08 | 0.11; 0.08 | | |
| Python, one at a time | 1.03; 0.37 | 1.03; 0.38 | | |
| Python, batches of 64 | 25; 6.0 | 23; 5.8 | 31; 31 | 172; 176 |
| Redis, 64 KiB | 4.4; 1.25 | 3.2; 1.19 | 358; 413 | 2,310; 2,400 |
| HTTP/1.1 | 7.0; 1.8 | 4.8; 1.5 | 267; 329 | 1,820; 1,880 |
| HTTP/2 | 8.6; 2.0 | 6.1; 2.0 | 250; 318 | 1,520; 1,650 |
| Batches of 16 | 6.2; 0.94 | 4.2; 1.14 | 322; 476 | 2,360; 2,210 |
| Python, one at a time | 0.81; 0.25 | 0.86; 0.24 | | |
| Python, batches of 64 | 1.8; 0.38 | 1.4; 0.38 | 460; 609 | 3,290; 3,260 |

These are medians of single seconds. Puts of 500 B ranged from 3,700 to 13,100 in batches, as the imports beside them took the disk, so they show nothing.
The clients' own CPU did not change: about 520 µs for a Python call, and 9 ms for a command, of which 5 are the start of any process of this program. There is no Rust client but the command.

## The causes

| what got slower | why | what became of it |
| --- | --- | --- |
| Gets of 64 KiB, by a quarter to a third; exports of short values, by a quarter | [The ports hash each record once more](../bugs/an-answer-waited-unchecked.md). That is about 40 µs for 64 KiB, on a member's one thread for its ports. In a profile of an export of 20 B it is 6%, so it is not all of that row. | For long values, [a print now does that](../decisions/cheaper-rows.md#gets-of-long-values). |
| `history`, by a seventh to a quarter | By a profile, the checksum of each line | Left |
| `delete --from` an export of long values | By a profile, the file is hashed against its manifest first | Left. A cut file must delete nothing. |
