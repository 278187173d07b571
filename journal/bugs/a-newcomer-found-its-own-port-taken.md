# A newcomer found its own port taken

**Found by** an independent test of the operator's tools. About one join in 250 exited with "Address already in use", beside five busy loops and with some of its seeds down.

**The cause** is from reading. A newcomer first looks at the ring under a key that it throws away, closes that transport, and binds the port again. `close` freed the port only if it had the last handle.
The greetings of the dead seeds each had one, and were aborted but never awaited. A new run after lost time or a disk fault binds in the same way.

**The fix:** `close` waits until the sockets are closed, for 2 s at most. That covers any holder, where awaiting the greetings would cover one. Trying the bind again would also delay the message for a port that another program has.

**The test** is `a_closing_waits_for_the_last_handle_that_keeps_the_port`, in crates/net.
