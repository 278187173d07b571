# A woken node gave a get more age than it allowed

**Found by** two independent tests of requests under pauses, on real processes.

**How it showed.** A node with a key in its cache was stopped by a signal, and the key was replaced elsewhere. Six seconds later a get that allowed 3 s reached it. It woke, and gave the old value with `Age: 1`.
That happened after about one in six pauses that began while its protocol's thread was at work, and after 1 of 53 at random moments.

**Cause.** The driver read the clock once, and then took up to 512 commands by that reading. After a pause inside that loop, the ports added requests that had been sent long since, and the cache was aged by the time from before the pause.

**Fix.** `handle_command` takes no time from its caller. It reads the clock itself, once it has the command.

**The same mistake elsewhere.** Every place where the driver gives the core a time was read.

| input | its time | verdict |
| --- | --- | --- |
| A packet | Read after the packet is taken | Sound |
| A batch of packets, or a shift, from a gateway's threads | Read after all were taken | Sound |
| A request in a lane | The node's time as the shift is handed out, which is no earlier than any of its requests' | Sound, now that those are |
| A disk's event, a seed, an address | Read in the call | Sound |
| Timers and the flush | Read before them. They judge only requests that came before, so an old reading delays an answer, and makes none too old. | Sound |
| Gets that a port merges | All were sent before the merged one begins. | Sound |

**Test.** `a_get_that_arrives_during_a_pause_is_given_nothing_older_than_it_allows`. A signal hits that loop too seldom for a test, so the gateway runs in the test's process.
A waker that blocks holds its thread where it answers one command, and the get is queued behind that.

**Cost.** One more reading of the clock for each request, with no system call. It was not timed.
