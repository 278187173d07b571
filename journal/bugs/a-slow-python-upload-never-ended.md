# A slow upload by the Python client never ended

**Found by** an independent test of the Python client, on real processes, with no fault.

**How it showed.** Four puts of 1 MB on a line of 2 Mbit/s all ended unknown after 34 s. The line carries them in 17 s.

**Cause.** Python times a whole `sendall`, so `timeout` bounded the upload and not its silence. The fence allowed nothing for the body. A try that was given up went on sending from its closed socket.

**Fix.** The body goes in pieces of 16 KiB, each under its own timeout. `TCP_NOTSENT_LOWAT` keeps the kernel from taking it all at once, which would only move the wait to the reply's timeout. A closed connection is reset.
The fence gains 1 s for each 32 KB, and twice the last try's time if that came too late. A nearby proxy may take a body at once and pass it on slowly, so the timeout may double by as much further.

**Test.** `test_an_upload_that_keeps_moving_is_sent_once`, for both clients.
