# Blank disks, and two runs of one member

Two ways in which `720acaf` lost acknowledged writes. Both were found from outside, by reading the rules and
building a losing execution, after 100,000 seeds and the fault suite had passed.

## Empty disks voted

The rule was "a majority of fresh members, or a majority plus one of any kind". The extra one pays for one forgetful disk.
An empty disk was just another restarted member, so two of them and three laggards made five of seven: 200 of 200 writes went,
and `check` passed, since all copies agreed afterwards.

**How it got past.** The promise said "one old disk at a time", and the simulator's fault plan obeyed it by putting bad disks on
one host at a time. Nobody had asked whether an *empty* disk deserves that limit. It doesn't: unlike an old one, it knows.

| option | verdict |
| --- | --- |
| A hollow member doesn't vote | Safe, but a dead member's replacement is hollow too. It has lost nothing, and a range would be a vote short for the whole copy. |
| A flag on the disk, "I was emptied", cleared once the records are back | Wrong. Records can be copied back and promises can't. A refilled member may have promised a higher ballot under this roster, or been sealed. |
| **The disk lists the boots that it has been through. A seat that names any other boot is blank, until the next roster.** | Chosen. It needs no flag that a wipe must remember to set, covers salvage and a folder swapped for another, and tells a replacement (seated under its own boot) from a wiped member. |

A blank member still has to *answer*. After a power cut every member is restarted, so a quorum needs five of seven. If three disks
were damaged, only four are intact, and the range would wait for ever. So there is a third kind of quorum: everyone has answered,
and the blank ones are a minority. Then the intact ones are all there is to ask. That is also why an old disk is not survived in
that one case, which the promises state.

The independent check built that case with no power cut, on real processes: at R = 3, cut C off, copy B's folder, write, kill A and B, empty A, and
restore B. All 40 writes were lost; likewise with three emptied and one old of seven. Two emptied and one old of seven rightly refuse. It proposed the third
kind of quorum only where no intact member is fresh. That was built (the commit "Try a bare majority only after a power cut of every member"), and the model checker found it safe
with a blank and an old disk of three. But eight scripted stories then left a range waiting for an operator, six of them from `720acaf`, in which one node is
emptied while its neighbour restarts. A power cut of a few machines does the same to the ranges at its edge. So it was taken out. To the three nodes, the losing execution is the same as a power cut of A and B that damaged A,
which has to heal with no operator. And restarting C would have lifted the refusal at the same risk. The limit in docs/promises.md now names the state, not the cause.

That choice was later reversed: see [the strict quorum rule](strict-quorums.md).

A `720acaf` reader doesn't know the flag and would count such a vote. So blank members send no reports and no receipts at all.

A blank member's records are no source either, though they look "at worst old": salvage keeps records without their floors.
Only `recover` heeds them.

## Two runs gave one vote

`Claim::handle_promise` merged votes by seat, and kept the latest contents. Run 1 of a member gave a fresh vote. It restarted on an
old disk, and run 2 gave the contents. Together they looked like a fresh member that had never seen the write.

**How it got past.** It needs a restart onto an old disk between two replies to one request, while a write is on a bare quorum.
Seeds restart nodes for seconds and resend in milliseconds. No scripted race aimed at it, because the docs' rule ("once for each
seat") was itself the mistake.

The cure is in `rules/promises.rs`: the first run that answers speaks for its seat, and an owner that has found a seal reads from
the very runs that showed it. Fetches, surveys and gets were searched for the same confusion. There the vote and the contents come
in one reply and are only ever added to, so a second run can't take away what the first showed. The model checker finds the loss
within about 30,000 states when either clause is removed.

## Unmasking old disks and memory snapshots

| option | verdict |
| --- | --- |
| A counter in every message | Exact, but 8 more bytes on every packet and a disk write at the receiver for each |
| The highest stamp that a peer saw from the node | Says nothing of promises, and nothing on an idle range |
| **A pulse on packets that go anyway: the count of synced batches and the run's seconds, and what the sender remembers of the receiver's** | Chosen: every 3 s while the disk moves, and every 15 s otherwise |

A restarted node asks its fellows before it votes, for at most a second. If one has seen its disk further on, it votes blank. If one
has seen this very *run* further on, the machine was reverted with its memory, and the node becomes a new run. A clock that lags
what most fellows expect does the same.

Traps:

- Saving what fellows said in a batch of its own is progress, which is news to the fellows, who save it. Two idle nodes would keep each
  other's disks busy for ever. So it is saved only along with other rows.
- One peer whose own clock has jumped accuses everybody. So it takes most of at least three answers.
- A clock that is only slow has lost nothing, so each fellow's rate is measured.

Still undetected: a disk that is old by less than the last pulse, or whose fellows have all been put back too.
