# An overtaken get stopped its connection

**Found by** reading, and shown by an independent test of the ports, on real processes.

**How it showed.** On a slow line, one Redis connection sent overlapping gets of a busy key. All were answered rightly, and its next `PING` then waited 3.4 s.

**Cause.** When a get may have overtaken the one before, one new read answers it and all behind it. Their calls stay with the node. Such a call later counted as stuck, though no command waited for it, so `unanswered - stuck` wrapped, and the connection had no room until the call ended.

**Fix.** The difference stops at zero. Forgetting those calls would be tidier, but they are what bounds the answers that are on their way to a connection.

**Test.** `an_overtaken_get_that_never_ends_stops_no_later_command`.
