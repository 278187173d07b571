# Choosing a node's ID

**Problem.** A node's ID is its public key, so it is random. The longest range among 20,000 is then about twelve times the mean,
and takes that much longer to copy after a death. The aim was no node above twice the mean load.

**What is possible.** A node can't pick its place, but keys are cheap, so it can make several and keep one. To see the ring it
first runs as a gateway under a throwaway key, and looks each candidate up.

**Simulated** with `cargo run --release -p ringkeep-node --example choosing_ids`: 20,000 nodes, worst of five runs, as multiples
of the mean. *Range* is the longest range. *Load* is the most that one node holds, taken as seven neighbouring ranges (every
node its own host). *Churned* is after 60,000 random departures, each followed by a join. *In storms* grows the ring by 500 nodes at
a time, none of which sees the others.

| rule | choices | grown: range | load | churned: range | load | in storms: range | load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| random | 1 | 11.81 | 3.26 | 12.35 | 3.23 | 11.81 | 3.26 |
| in the longest range | 8 | 2.89 | 1.88 | 5.97 | 2.25 | 3.27 | 1.91 |
| in the longest range | 32 | 2.23 | 1.81 | 4.78 | 1.78 | 2.78 | 2.08 |
| in the longest range | 128 | 2.04 | 1.77 | 3.89 | 1.79 | 9.44 | 6.88 |
| farthest from a node | 8 | 3.20 | 1.81 | 6.56 | 2.17 | 3.62 | 1.73 |
| farthest from a node | 16 | 2.60 | 1.55 | 5.50 | 2.06 | 2.74 | 1.81 |
| **farthest from a node** | **32** | 2.31 | 1.46 | 4.38 | 1.85 | 2.61 | 1.70 |
| farthest from a node | 64 | 1.95 | 1.45 | 4.76 | 1.78 | 2.83 | 1.96 |
| farthest from a node | 128 | 1.71 | 1.41 | 4.00 | 1.75 | 3.49 | 2.61 |

**Choice.** The farthest of 32 is the fewest that keeps the load under 2 in all three cases.

**Wrong guess.** More choices are not always better. Nodes that join together all find the same few long ranges and crowd into
them: with 128 choices the longest-range rule is worse than random IDs by load.

**What it doesn't fix.** Departures are random and merge ranges, so under churn the longest range is still four to five times
the mean. Only moving live nodes would help, and that costs a copy of seven ranges each time.

**Cost.** A first join takes a second greeting and 32 lookups, and waits at most 5 s for them. If none answers, the ID is random.
