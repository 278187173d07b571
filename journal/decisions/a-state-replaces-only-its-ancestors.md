# A state replaces only its ancestors

## The problem

An owner that is put back with its memory keeps its ballot, and its sequence numbers run on past those of the writes that it forgot. One ballot then has two
histories, and stamps can't order them. [Rule 21](../bugs/a-reverted-owner-outranks-its-own-write.md) and [its waits](a-new-owner-hears-the-rest.md) left two holes:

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
It has not been shown on real processes. This and [the mend for pauses](../bugs/pauses-that-the-ring-clock-missed.md) add 980 lines to the core, and take out 240.

## What is left

**It can't be mended: members that missed the forgotten writes are a quorum with the owner.** Take three seats. In one world O and A save a put, B misses it, O is put back with
both its clocks, and A is cut off. In the other, A is cut off and there never was a put. O's memory and disk, B's, and every later message between the two are the same. In the second
world they are a quorum that has not restarted, and promise 9 makes them serve. So they serve in the first, and two writes are acknowledged on one state. Only one can stay.
Waiting for A would break promise 9, and a counter that no snapshot takes back needs hardware that nodes don't have.

**Ranges without trails**, which a ring has until it requires this release, keep rule 21 and its waits. I took it that nothing in our nodes can protect them: any of their seats may be of 0.3.0, and
an owner and a quorum of that release lose the put among themselves. On ranges with trails both waits are gone, and so is the round of heartbeats before each purge.

This protects what is stored. Listings and batches of gets, which come from the owner's own copy, needed [a rule of their own](an-owner-remembers-what-it-sent.md).

The argument assumed three things. The first two are [no longer needed](the-horizon-waits-for-a-match.md).

- It is found out within a grave's life, which is a minute on a full disk. Its horizon would otherwise pass the forgotten put.
- No answer to a forgotten *sweep* is still on its way when it sends another under the same number. Answers to writes name their state.
- It was not put back between a seal's quorum and the withdrawal of that seal.

## Attempts to refute it

An independent review, by reading alone. Nothing below was run, and each fix needs the model checker first.

The limit covers a revert that neither a clock nor a peer gives away. A peer that holds the proof, answers, and is never asked for it does not meet that: the two holes above were bugs for the same reason.
Nor is "until it is found out" short. A revert that crosses no pulse, with both clocks, leaves no peer that has seen the run further on. Only a write to a forgotten key or the next pass shows it, and an idle pass comes every 300 s.

**The quorum of laggards stands.** Leases, a witness outside the roster and word from the entry node all fail alike: cut that node off too, in both worlds, and promise 9 still has O and B serve.
So does an owner of 0.3.0 with a quorum of that release. The rest are [bugs](../../README.md#known-issues).

| case | why it is no limit | fix | test |
| --- | --- | --- | --- |
| Stale batches and listings | `owners_copy_stands` asks a quorum only for the ballot. One of them holds the put, and a single get hears it. The feed's polls rest on the same heartbeats, so a cursor may pass the put. | The heartbeat names what was read: the keys' names, or the span's digest. A member confirms only if it holds nothing that the owner's copy lacks. That costs the lookups which the shared check saved, so measure it. | After `put_back(seed, 1, 0)`, a batch, a listing and a poll each show the put or refuse. |
| Write IDs are used again | This is any entry node, owner or not. An ID is its boot and a serial. `Sessions::arrive` and `apply` give the new write the old one's answer, so it is acknowledged and never applied. Where it is applied, two values can share an ETag. The owner can see that the requests differ. | Mix a hash of the request and its arrival time into the ID, and keep that in the session. A serial that returns with another hash ends the entry node's run. | Revert an entry node across a put, and put another value, to that key and to another of the same owner. Each is read back or was not acknowledged. `put_back` now avoids this by writing through machine 1. |
| The horizon passes the forgotten put | It needs no deaf owner. A range has no graves, so its horizon rests. The owner forgets a key's first put, a member's disk fills, and 70 s later another key is deleted. The first sweep since the revert carries a horizon above the put, and `judge` lets the absence replace it at every member. | Offer a horizon only after a quorum has matched a pass that began after that tick, under the old horizon. A member with the put then reports the fork. | That story, with all members up. The put stays. |
| A forgotten sweep's answer | Messages may be delayed for ever. `Swept` names only a number, so it can count toward another digest or seal. The member knows what it answered. | `Swept` repeats the digest and the seal's nonce, as a vote names its salt. | Hold a seal's answers, revert, draw another seal under that number and release them. Nothing is installed. |
| A withdrawn seal | The owner withdraws a seal whose answers are on their way, and saves a put under its next ballot. Put back, it installs the seal, and members that have the put adopt that roster as hollow. They hold the proof: no write follows a chosen seal under a higher ballot. | `Installed` names the ballot that sealed. A member that has stored a write under a higher one keeps its copy and reports the fork. Newcomers must not make a quorum without such a member's word; if the model finds that they can, withdraw a seal only by rule 9. | Snapshot with the answers held, withdraw, put, revert and release them. The put stays. |
| Ranges without trails | "Any seat may be of 0.3.0" says nothing of a roster in which none is. Every upgraded ring is such by default, until an operator requires 0.4.0. | [Pedigrees](pedigrees.md) have mended it. The first idea was a table of ancestors' salts beside the records. | The tests `..._that_is_heard_before_it_is_found_out_...` and `..._to_a_key_that_it_took`, without trails. |

### Can rule 22 do harm with no revert?

No lost write or stopped range was found. A false `Forked` would cost only a run, as members judge within one ballot.

| attempt | why it fails |
| --- | --- |
| 256 unchosen writes | The key takes no more until one is chosen, or the last is given up, within 12 s. It does cap a key at 256 writes for each round trip to a quorum: 850 a second at 300 ms. |
| The list of unchosen states is dropped with its last proposal | An unchosen write that is given up ends the claim, so the next state has another ballot. |
| Accepts cross, or a sweep overtakes one | The later state's vote counts for the earlier ones, and a member that has the same name votes again. |
| A laggard meets a trimmed record | Trimming keeps the salt and the last tick, and the laggard is below the floor. |
| A laggard missed a delete, its purge and a new put | The new trail's floor is the horizon. An absence gets no vote until a sweep brings that horizon, and merged spans keep the higher one. |
| A new owner reads a purge beside a laggard's record | A quorum synced the horizon first, so some promise carries it. |
| A cache, a copy or a salvaged disk has another history | A hollow member's contents are unknown, and pass. A salvaged one has an ancestor or nothing. |
| A recovery loses the bounds | Its epoch begins with one sealed state. Later purges go by the new horizon. |
| The owner's held-back sweep follows its seal | It has the lower stamp, so it is not at odds. |
