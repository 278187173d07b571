# A body of tiny members held up every client

- **Found by** [a test of large sets](a-large-set-held-up-its-node.md).
- **It showed** as 1.4 s of the ports' one thread for a batch of 8 MB.
- **Cause:** Bodies were parsed on that thread. Stopping at a set's limit did not help, as a batch has several sets.
- **Fix:** A JSON body of over 256 KiB is parsed on another thread, with no more at once than the ports have threads.
- **Test:** `a_long_body_of_tiny_members_is_not_parsed_on_the_ports_thread`, in `crates/api/tests/guards`.
- **Left:** other long bodies still wait behind it.
