# The ports outlived a revert

**Found by** an independent test with a recorded load. A gateway was saved with its memory during a batch, and put back after that was acknowledged. It noticed, began a new run, and applied 172 puts again. It also applied a second copy of a fenced increment.

**Cause.** A new run replaced only the core. Sockets, batches and the inbox fed it their old writes. The fences' run stayed, though the write IDs behind it had gone back.

**Fix.** The node notes when it found the loss. A write dated before that is not begun, and ends unknown, even where it would have been refused. Keyed writes could safely go on, but one rule is simpler.
The fences' run is mixed with that moment. Drawing it afresh would not do, as the generator's state goes back too.

**Cost.** A freeze can't be told from a revert, so the writes that waited through one now get 504 in place of 503.

**What is left,** by reading. Until the node notices, its ports may still call an overdue write "not applied". If only a peer gives the revert away, writes may begin before that.

**Tests.** Those with `put_back` in their names, in `crates/api/tests/` and `crates/node/src/handle.rs`.
