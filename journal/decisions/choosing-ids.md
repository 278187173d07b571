# Choosing a node's ID

**Problem.** A node's ID is its public key, so it is random. The longest range among 20,000 is then eleven times the mean,
and takes that much longer to copy after a death. The aim was no node above twice the mean load.

**What is possible.** A node can't pick its place, but keys are cheap, so it can make several and keep one. To see the ring it
first runs as a gateway under a throwaway key, and looks each candidate up.

**Simulated** with `cargo run --release -p ringkeep-node --example choosing_ids`, mean of ten runs. Each cell is the longest range,
then the heaviest node's load (seven neighbouring ranges), as multiples of the mean. Nodes that join at once don't see each other.
Each departure is of a random node, and is followed by a join. *Roomiest* is farthest from any node.

| rule | 3, then 61 at once | 500, then 500 at once | 20,000 one by one | 20,000 in waves of 500 | 20,000 after 60,000 departures |
| --- | --- | --- | --- | --- | --- |
| random | 4.6; 1.93 | 7.1; 2.51 | 11.0; 3.27 | 11.0; 3.27 | 10.5; 3.00 |
| in the longest range, of 32 | 20.0; 4.69 | 3.7; 2.91 | 2.2; 1.72 | 2.7; 2.04 | 4.1; 1.77 |
| roomiest of 32 | 16.5; 8.40 | 2.6; 2.07 | 2.2; 1.46 | 2.6; 1.65 | 4.0; 1.74 |
| roomiest of 128 | 16.3; 8.96 | 2.3; 2.11 | 1.6; 1.38 | 3.3; 2.36 | 3.4; 1.55 |
| limited by ring size, of 8 | 5.4; 1.88 | 3.2; 1.92 | 3.1; 1.65 | 3.3; 1.71 | 5.5; 2.02 |
| limited by ring size, of 16 | 4.4; 1.74 | 2.9; 1.98 | 2.5; 1.53 | 2.8; 1.64 | 4.9; 1.93 |
| limited by ring size, of 32 | 4.4; 1.74 | 2.7; 2.07 | 2.1; 1.46 | 2.5; 1.61 | 4.0; 1.69 |

**The first choice was wrong.** Commit 9a2f7aa took the roomiest of 32, on the strength of the three large cases. Then
`ringkeep dev --nodes 12` put eleven nodes into 8% of the ring, and two nodes owned 92% of the keys: all had found the middle of the
same range. The first column was added for that, and shows a load four times worse than with random IDs.

**Choice.** The last row. A node estimates the ring's size from the median range that its candidates fall in, and compares
one candidate for every twelve nodes, up to 32. Small rings get random IDs, and large ones lose nothing. Drawing a candidate with a
weight that grows with its room was also tried. It still crowded a small ring, and split large ones less evenly.

**What it doesn't fix.** Departures are random and merge ranges, so under churn the longest range is still four times the mean.
Only moving live nodes would help, at a copy of seven ranges each time. A ring that doubles in an instant ends just over the aim.

**Cost.** A first join takes a second greeting and 32 lookups, and waits at most 5 s for them. If none answers, the ID is random.
