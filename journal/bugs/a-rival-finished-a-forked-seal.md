# A rival finished a reverted owner's seal with other contents

**Found by** the model's scenario `heard-fork-withdrawn-seal-and-newcomer`, when it was first run to its end. It failed without the withdrawal too.

**How it shows.** An owner is put back with its memory, and forgets an acknowledged put. It seals the range on its own disk only. A rival finds that seal, recalls the put by descent, and finishes the same roster.
The owner then takes its stale records for the first state. With hollow members, it proves a get of the old value. By reading, a new owner that hears only those would lose the put.

**Cause.** A seal's nonce is taken to name its contents, and here it names two.

**In the simulator** it takes more than in the model. A real rival acts on its first quorum of promises, and with so few it can't tell which history stands, so it waits. A restarted member makes it gather one more.
The story has five copies, a seal that seats both a restarted member and a newcomer, and a revert of under 0.1 s. Pulses, the owner's heartbeats and some sweeps are lost, and the script supplies a late handover.
The stories tried with three copies, or with one change of seats, gave no wrong answer. Real processes were not tried.

**Fix.** A rival whose recall shows a sealed state that differs from the chosen one, under the same ballot, installs the seal only once a majority of the next roster has taken it from the rival.
Each quorum then has the true first state. The rule only waits, so it can't give an epoch two rosters. The model and the core got it together.

**Cost.** After such a fork, the range waits for that majority. By reading, a second rival that reads none of the stale members would not wait. No scenario with two rivals and a newcomer has been run.

**Tests.** `a_forked_seal_that_a_rival_finishes_*`, which was an expected failure first, and the model's `heard-fork-seal-and-newcomer` (3.3 million states).
Since a get needs two holders, the stale orderer alone proves nothing to it, and the first story passed without the fix. The fix is still needed:
a second story cuts the true holders off, and without it the next orderer takes the lone stale copy and serves the old value.

| other fix | verdict |
| --- | --- |
| A rival drops a seal if its recall shows that no sealed member has the chosen state. | Tried only in the model, which has one key. The failing scenario is then safe at 6.5 million states, as are six others. The rule: some sealed reply of the highest ballot differs from the chosen state, and no sealed reply has it. The core would have to decide for a whole span, after its catching up. A mistake there gives one epoch two rosters, and no time was left to test it. |
| The owner seals its own disk second. | By reading: with five copies, a laggard takes the seal. |
| Hollow members prove no first state. | By reading: that mends gets, and not a new owner's recall. |
