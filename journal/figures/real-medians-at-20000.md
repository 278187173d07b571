# Why real medians at 20,000 nodes are above the simulator's

In [both large runs](large-runs-of-0.4.0.md), calm writes took about 188 ms at the median, and gets 167. The simulator has 149 and 137, and has 184 for writes when the successor orders them. So the central orderer seemed not to be at work.
This is from the second run's records alone. No node's position or roster was saved.

## Positions were learned, and orderers were central

| evidence | if the successor ordered | found |
| --- | --- | --- |
| Traced writes from the cut-off side, which fail whoever orders them: the share sent first to Asia, South America or Oceania | 25% | 0 of 18. Ten went to us-east. |
| The same among all traced slow writes, which favours busy machines | 25% | 7 of about 380 |

Seats were central too: a node sent about 70 datagrams a second in us-east, and 38 in Oceania.

## The median lies beside a gap

These are medians in ms, 10 to 40 s into the load. The real ones are of machines under 40% busy, in steps of 8 ms. The model is a throwaway script with a rough copy of placement, a sync of 2 ms, and 3 ms added to each leg.

| entry node | share | cold gets: real | model | writes: real | model, central | model, successor |
| --- | --- | --- | --- | --- | --- | --- |
| eu-west | 26% | 113 | 110 | 152 | 133 | 152 |
| us-east | 22% | 113 | 110 | 144 | 134 | 157 |
| eu-east | 14% | 136 | 135 | 160 | 156 | 158 |
| us-west | 13% | 144 | 167 | 193 | 190 | 193 |
| asia-east | 10% | 193 | 192 | 271 | 277 | 277 |
| asia-south | 6% | 226 | 171 | 259 | 254 | 256 |
| south-america | 5% | 218 | 220 | 242 | 242 | 245 |
| oceania | 4% | 234 | 232 | 321 | 323 | 322 |

Eight regions make waits fall in clumps. In the model with a central orderer, the 50th, 55th and 60th percentiles of writes are 156, 159 and 186 ms. So the median leaps by 30 ms once about a tenth of all writes are held up.
Busy machines can do that: at 70 to 85% busy, a machine's own writes were 8 to 40 ms slower, and at 93% nearly 200.

Gets have the same gap, from about 140 to 165. Hot keys' detours push the median over it. The four collectors, each with a quarter of the keys, all have 139 for cold gets, and 158 to 175 for all gets.

## Not explained

- **Writes from eu-west and us-east are 10 to 20 ms slower than the model, on quiet machines.** By that table alone, eu-west's could be a successor's. Real syncs on a disk that 160 nodes share, and busy orderers, are the likely causes. Neither was measured.
- **Seats leaned to America.** Nodes in eu-west sent about 53 datagrams a second, us-west's gets were faster than the model's, and asia-south's far slower. In the first run eu-west had sent more than the rest.
  Remoteness is measured once, against the nodes that have a position by then, so the first few may tilt it. That is a guess.

The bundling of datagrams is not the cause: cold gets from quiet machines in six of the regions are only 5 to 9 ms above the bare round trips.

A later run should save `/v1/status` and `/metrics` of a few nodes on each machine, which have positions, the ranges that each orders, and the time of syncs.
