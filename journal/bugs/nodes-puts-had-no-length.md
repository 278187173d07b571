# Taking Node's puts with no length lost data

**Found by** rerunning the script of [an earlier bug](hash-in-a-header.md). Node's `request(...).end(value)` sends no `Content-Length`. Release 0.4.0 took that, though its guide says that a put with no length gets 411.
The fix for [cut uploads](half-an-upload-over-http2.md) refuses it.

| sender | last frames |
| --- | --- |
| Node 20, `end(value)` | Data that ends the stream |
| haproxy 2.6 or Node, calling an upload off | An empty frame that ends the stream, and a reset |
| Node, `write` and `close(NGHTTP2_CANCEL)` in another stream's callback | Data that ends the stream, and a reset |

**Tried,** in 4c993004. Such a put was taken if its last data ended the stream, and no reset had come by the answer to a ping that was sent afterwards. Both bugs' scripts held.

**How it failed.** An independent test of that change put haproxy before the third sender. In three runs, 6 to 8 of 200 cancelled uploads replaced a value with its first half. Release 0.4.0 stored 175.
A ping goes one hop, so the proxy answers it before it has passed the reset on.

**So it was undone.** The first and third rows differ only in a reset that may come at any later time. No node can take the one and refuse the other, so that script can't rightly pass until it sends a length.

**Not tried.** A proxy that turns the third row into a whole chunked body of HTTP/1.1.

**Test.** `the_short_bodies_of_refused_puts_*`, in crates/api/tests/http2, requires 411 before any of the body. It failed with the attempt, was changed to suit it, and is as it was again.
