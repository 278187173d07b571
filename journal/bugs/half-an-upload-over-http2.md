# Half an upload over HTTP/2

**Found by** an independent test behind haproxy 2.6. When `curl -T -` was killed, the proxy ended the stream and then reset it. The node stored the half that had come.

**Cause.** A put of HTTP/2 needed no length unless it was empty, so the stream's end was the only sign that it was whole.

**Fix.** It needs a `Content-Length`. Looking for the reset would fail whenever the two frames come apart. Other writes' bodies are JSON, which shows a cut by itself.

**Cost.** A client that streams a put over HTTP/2 gets 411, and must give the length or use HTTP/1.1.

**Test.** `an_upload_that_a_proxy_ends_for_a_client_that_has_gone_is_not_saved`.

The script that showed a `#` in a header ending a connection sends no length, so it now gets 411. With a length it holds, and still fails on 0.4.0. [An attempt to take such puts](nodes-puts-had-no-length.md) lost data.
