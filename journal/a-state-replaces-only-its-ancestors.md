# A state replaces only its ancestors

## The problem

An owner that is put back with its memory keeps its ballot, and its sequence numbers run on past those of the writes that it forgot. One ballot then has two
histories, and stamps can't order them. [Rule 21](a-reverted-owner-outranks-its-own-write.md) and [its waits](a-new-owner-hears-the-rest.md) left two holes:

- Unheard, it wrote the key on its own disk. After its restart the quorum needed it, and its stamp won.
- Heard before a pulse gave it away, it overwrote the put at all six other members.

## Options

| option | verdict |
| --- | --- |
| A member notices numbers that go back, or are used twice | Numbers are the run's, and are shared by all its keys and requests, so gaps are the rule. Ten writes pass one forgotten write, and if the first few are lost nothing is used twice. It also can't judge a disk after a restart. |
| Each packet names the one before it | Exact while a member runs, but every lost packet costs a round trip, and a restarted member has nothing to compare. It does nothing for the owner that was never heard. |
| A key takes no write until the last is chosen | The two histories then only tie. A busy key would take one write a round trip. |
| Each write carries the stamp of its parent | The second write of the new history has a parent above the forgotten put. Cells would have to store it too, for a new owner to judge. |
| Refuse whenever the former owner disagrees | Every power cut in the middle of a put would stop the range. |
| **Compare trails** | Chosen. A record's salt is the sum of its notes' hashes, so taking them off one by one gives the salts of the states before it. That is on every disk already, and in every write, sweep and fetch. |

## Checking the argument

The idea was "a true write's record names the write that the others hold". As it stood it failed in six ways.

| case | what went wrong | mend |
| --- | --- | --- |
| A member lags by over 16 notes | Its state is below the trail's floor, and must pass. But then so does the forgotten put, after 17 writes of the new history. | The owner keeps each key's unchosen states. If one has lost its note, the record lists its salt. So only what is older than a *chosen* state passes unnamed. A key takes no write while 256 are unchosen. |
| Trimming | It raises the floor to the last note, so a forked record that rests for five minutes passes for a descendant of everything. | Only notes are trimmed that a sweep has called old. An owner gives up a write that has no quorum long before that. |
| The new history's stamps are *lower* | That is the usual case after a real snapshot. Members acknowledged each write as overtaken, and stored none. | A member votes only for the state that it holds. The owner counts that vote for the key's earlier proposals, as it knows that it made both. A vote names the salt. |
| Repair | Members that kept the put differed by digest, so the owner mended them. | Sweeps are judged key by key, as writes are. |
| An absence has no trail | | It may replace only what is under the horizon. A member that has missed the horizon abstains until it is swept. |
| Laggards take the new history | They can't know better, and then outrank the put at the next takeover. | A new owner that meets two histories counts who may have backed each, with the old owner for both. It drops one only if that can't be a majority, and otherwise waits for the rest. |

The model then found two more, both with seals, and I had thought of neither:

- A sealed member reports `x`, and the owner, which forgot that seal, has a true descendant of `x`. Sealing that again gave one epoch two first states. Nothing follows a sealed state now.
- A seal by names leaves keys with higher stamps alone, so the forgotten put stayed under a seal that lacked it. A member now refuses that seal.

I then took rule 21 for needless beside trails. `purge-and-reverted-owner` refuted that: a purge leaves nothing to descend from, so a quorum of the others must still outrank a former owner.

A member that proves a fork says so, and the owner begins a new run.

The model has thirteen new scenarios, of up to 15 million states, and fails without each of ten clauses. In those where the owner is heard, the members that lag are no quorum with it, and its sweeps leave the horizon alone.
It has not been shown on real processes. This and [the mend for pauses](pauses-that-the-ring-clock-missed.md) add 980 lines to the core, and take out 240.

## What is left

**It can't be mended: members that missed the forgotten writes are a quorum with the owner.** Take three seats. In one world O and A save a put, B misses it, O is put back with
both its clocks, and A is cut off. In the other, A is cut off and there never was a put. O's memory and disk, B's, and every later message between the two are the same. In the second
world they are a quorum that has not restarted, and promise 9 makes them serve. So they serve in the first, and two writes are acknowledged on one state. Only one can stay.
Waiting for A would break promise 9, and a counter that no snapshot takes back needs hardware that nodes don't have.

**Ranges without trails**, which a ring has until it requires this release, keep rule 21 and its waits. Nothing in our nodes can protect them: any of their seats may be of 0.3.0, and
an owner and a quorum of that release lose the put among themselves. On ranges with trails both waits are gone, and so is the round of heartbeats before each purge.

This protects what is stored. Until it is found out, such an owner can still answer a listing or a batch of gets from its own copy, as [the promises](../docs/promises.md#disks-and-restarts) have always said.

The argument assumes three things:

- It is found out within a grave's life, which is a minute on a full disk. Its horizon would otherwise pass the forgotten put.
- No answer to a forgotten *sweep* is still on its way when it sends another under the same number. Answers to writes name their state.
- It was not put back between a seal's quorum and the withdrawal of that seal.
