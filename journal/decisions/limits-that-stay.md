# Limits of the quorum rules, and why they stay

These were argued from the rules. Two of the changes were [tried later](../bugs/ranges-that-still-stop.md#attempts).

## A member that was only cut off has no vote

Members A and B must be able to restart, one of them on an old disk, once C has been dead for 30 s. Suppose that C was only cut off, and could later make a quorum with A while B is cut off.
They take a write. Then C dies, and A and B restart, with A on a disk from just before. All that A and B know is the same as if C had been dead throughout, so they serve, and the write is lost.
One of the two must give way.

## An excused member that is back, beside a blank one

A is fresh, B is blank, and C is excused. Every write is on A, so it seems that A could go on once all three have answered.

- If B's folder was copied, the copy may be the blank one. A takes a write with it and C, and is then emptied. The true B, still fresh, goes on with A and C by the same rule, without the write.
- C would close that hole if its present run were the one that was excused. The seat no longer names that run, and a member of 0.2.0 would drop a new field that did.
- If C has restarted, this is a bare majority with a restarted member, which the promises leave to an operator in any case.

## Members that come to share a host

This one [went](../bugs/a-quorum-on-one-host.md).

## No node holds anything

This one went. Only a holder started a ring, so after the loss of every disk the nodes waited for each other for ever, and `recover` had no node to ask.
A ring gives no right to answer, so starting one is always safe. It does make a node seem ready, so a node waits until seeds have said, 10 s apart, that they have no ring either.
Silent seeds start nothing.

The simulator passed with that alone, because its operator offers seeds. On real processes each node started a ring of its own, as all knew only the founder, which knew nobody.
A node with no seed now pings back whoever pings it, and joins the first that has a ring.

## An old disk that outruns the right one

This one [went too](../bugs/an-old-disk-outran-the-right-one.md).
