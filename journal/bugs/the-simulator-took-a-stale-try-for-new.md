# The simulator took a stale try for a new one

**Found by** seed 201793, at e920cad5: two tries of one keyed write got different answers.

**Cause.** The second try went to a paused node 25 s after the first, and waited there for 94 s. The simulator has no ports, and gave it to the node as new. A real port dates it by its arrival, and refuses it.
So the fault was the simulator's.

**Fix.** A keyed write's time to begin runs from its arrival. Other writes still begin as their node wakes, which is the harder test. The judge is unchanged.
