# Node's plain puts over HTTP/2 got 411

**Found by** rerunning the script of [an earlier bug](hash-in-a-header.md). Node's `request(...).end(value)` sends no `Content-Length`, and 0.4.0 took that.

**Cause.** The fix for [cut uploads](half-an-upload-over-http2.md) refused every such put.

| sender | last frames |
| --- | --- |
| Node 20, `end(value)` | Data that ends the stream |
| haproxy 2.6 or Node, calling an upload off | An empty frame that ends the stream, and a reset |
| Node, `write` and `close(NGHTTP2_CANCEL)` in another stream's callback | Data that ends the stream, and a reset |

**Fix.** Such a put is taken if its last data ends the stream, and no reset has come by the answer to a ping that was sent afterwards. Any other still gets 411.

**Wrong guess.** That data which ends a stream is enough. A capture showed the third row.

**Cost.** One or two round trips, for these puts alone. Their 411 comes after the body, so `the_short_bodies_of_refused_puts_*` now earns its early refusals with a query.

**Test.** `a_put_with_no_length_is_saved_unless_a_reset_follows_its_end`, in crates/api/tests/http2. Both bugs' scripts hold, unchanged.
