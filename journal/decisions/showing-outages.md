# Showing an outage on a node that it does not touch

## The problem

With 9 of 16 nodes dead and half of all gets failing, a gateway said "Ready" and "Nothing needs attention". A node reported only on the ranges that it holds. The
page also polled `/readyz`, which reads eight random keys and is content with one answer. So it stayed green, and whenever all eight missed it blamed the machine's own network.

## Options

| option | verdict |
| --- | --- |
| Walk the ring, as `check` does | Exact, but 20,000 requests from a volunteer's router for each look. |
| Spread "no quorum" as ring news | Free for the one who looks, but a range whose members are all dead has nobody to say so, and it adds traffic just when the ring is in trouble. |
| Judge by the share of clients' requests that fail | Says nothing on an idle node, and flickers with the traffic. |
| Read random keys on every look | Finds a range of a sixteenth with 32 keys only 87% of the time, by calculation, so it flickers. |
| Read one key in each 32nd of the ring, and keep reading those that failed | Kept. Any lost stretch of a sixteenth is always found, and once found it stays found until it answers. |

Only the last was built. A key that a client failed on is tried too, which is how a node in a large ring learns of one lost range. Plain `/v1/status` sends nothing unless the
node has lost a good share of its peers lately, because the load tool polls it on every node.

Whether to blame the machine's own network is a separate question, and is asked separately: does any other host answer? The one that did is asked first next time.
`/readyz` likewise starts with the key that last answered.

## Fewest copies

A roster seats a member before it is filled, and only the owner knows who is behind. Sending that to every member would add bytes to each beat for the sake of a page that is
seldom open. So the page asks the members of unsettled ranges for their own status.
