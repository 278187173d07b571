# A failed condition ends unknown beside a leave

**Open.** There was no time for a fix or a test.

**Found by** an independent check of clients' records, at R = 7 among ten nodes, with only joins and leaves. The machine was crowded, and there was no quiet control. Five runs aimed at it did not show it again.

**How it showed.** A conditional put whose condition had failed got 504 after 0.67 s, as its owner began to leave. A second run had one like it. Promise 9 says that a leave fails no request. No answer was wrong.

**Likely cause, by reading.** A write whose first attempt was shown void, and which is then not applied, [ends unknown](a-recovery-revives-a-void-attempt.md) unless its old owner refuses it within two timeouts (`serve/write/forward.rs`). A slow owner misses that.
