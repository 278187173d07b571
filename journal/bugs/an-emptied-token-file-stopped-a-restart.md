# Withdrawing the last token stopped the next start

**Found by** an independent test of the clients, on real processes.

**How it showed.** The only read token was commented out and reloaded. After a power cut, every node exited with "it is empty".

**Cause.** [An earlier fix](withdrawn-tokens-still-worked.md) let a reload take an empty file, and left it an error at the start.

**Fix.** Both read the files alike. An empty one admits nobody, and the log says so.

**Test.** `a_node_starts_on_a_token_file_that_was_emptied_and_admits_nobody`, in crates/api/tests/room.rs.
