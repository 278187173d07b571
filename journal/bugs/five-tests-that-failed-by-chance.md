# Five tests with real processes that failed by chance

A report gave only the kind of a failure, such as `Refused`, which a dozen causes share. It now quotes the node, and that pointed to the first cause within one batch of runs.

## A newcomer broke the time

`internet-join-storm` failed 2 runs of 20, where 0.4.1 failed none of 8. Two to five writes, through old nodes and new, were refused as overdue within half a second.

A member that has just started breaks the timeline if its fellows have not vouched for its clock within 1 s of its first poll, as it "has asked them in every poll". A newcomer has not: it had no fellows then.
One lost answer makes a poll last 1 s. If the newcomer was seated meanwhile, its patience had run out before it had asked any fellow, and its break voided every write in flight to its ranges.
The second now begins with its first poll as a member.

My first suspects, strangers and restarts for lost time, were innocent. The simulator's storm had missed this for want of loss, and of writes: it sends 25 a second.
With 0.5% loss and 170 writes a second, its second seed failed. With the fix 64 seeds passed, with no break.

The scenario uses 1.3 cores on average, with 0.4.1 too, and far more during the storm. Five at once on eight busy cores, with a debug build, failed 4 runs of 10 in another way: requests waited for their whole deadline.
It now counts for four cores.

## An old disk broke the time too

`upgrade-switch`, `handoff-kill-sender` and `disk-old` then refused writes 0.1 s after they had started a node on an old disk. Its rosters name earlier runs of its fellows, which a node forgets once it is seated again.
Those fellows answered that they had lost their seats, as a wiped one must. That counted as declining, which breaks the time at once, past the 5 s for which an old disk waits to hear of newer rosters.

Before that rule, `upgrade-switch` had refused four writes 1.6 s after such a start. By reading, the node won its own range back while it waited for dead members of another. That renewed its doubt and voided its vouchers, and its second had passed.
A story with dead members did not show that, so this cause is not proven.

A member now names no blank seat when it asks, as it has lost that range's writes just as a wiped one has, which asks about none. And it breaks after 1 s only if the poll could have cleared the doubt.
My first version gave *every* answer of a lost seat the 5 s. `a_wiped_member_vouches_for_no_time` then began a write late: the wiped member was seated again meanwhile, and vouched. So waiting to break is not always safe.
None of this was model-checked. A sound disk that was off while its fellows restarted still breaks the time as it returns.

## A stale route refused a write at once

`upgrade-no-trails` once had a put refused within 10 ms, as a member shut down. Its roster had one dead member.
A node that has shut down counts as a stranger, so a stale route with those two leaves a write no time. An entry node waited for a fresher route only if *strangers* made the majority. It now waits whenever the route leaves no time.
A story shows the refusal and its end. The failure itself was not reproduced on processes, so this cause is likely, and not proven.

## An office went back to its old address

In addresses.sh a router gets a new address while the machines behind it restart. A flow that an outside peer had opened before keeps the old one.
One machine learned the new address from a housemate. Then its only outside peer, whose word needs no second, told it what that flow showed.
For as long as such flows may live, a datagram's sighting of the address that a node has just left now only makes it ask over TCP. Housemates are still believed, since they pass on only what they have moved to.

## The burst that opens lanes was a flood

`website-rough` opened its gateway's lanes with 3,072 gets at once, twice, while it held every other request to promise 9. A gateway refuses all requests while its line would take over a second.
With six such rings on eight cores, 14 gateways of 24 did so: their lines held about 400 requests, and had begun about 50 in the last 0.3 s. That is promise 11, so the test was wrong.

| option | verdict |
| --- | --- |
| Excuse the gateway's refusals during the burst | It would judge less. |
| A smaller burst | Lanes need 1,024 requests in hand, and six batches had failed to open them. |
| **Send the burst before the judged requests begin** | Chosen. No request is excused. |

A second reader found that no real process then opened its lanes under racing writes. `website-stops` now does, after the gateway's restart. Only that gateway's refusals during that burst are excused.

## An expected failure sat on its bound

`test_http_serves_as_much_*` expects a flooded ring to serve under 0.8 of its best. Six floods gave 0.46 to 0.89, because the flood never arrived: a generator keeps 16,000 requests in flight, and shed nine tenths of it.
Three generators gave 0.25 to 0.54 in seven floods. HTTP/2 gave 0.59 to 1.06, so the cost is that of connections. It is still a measurement, and passes only if five floods running are all above 0.8.

The other expected failures outside the simulator were read for races. One slept 0.3 s for a read to be held up, and now waits for strace to say so. One changed the network under a running ring, and now sets it first.
