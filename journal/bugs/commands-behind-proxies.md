# Commands behind a proxy lost writes

**How it showed.** Public reports about other stores were tried on 0.3.0, behind stock nginx, HAProxy and Varnish.

| case | 0.3.0 | now |
| --- | --- | --- |
| nginx loses a reply, and gives the put to a second node | Applied twice, undoes an edit, exits 0 | Once; exits 3 |
| A maintenance page with status 200 | `get`, `put` and `delete` exit 0 | They exit 2 |
| The proxy answers `/healthz` | No fence, and no word of it | Fenced |
| `import` while the node behind nginx is down | Over 10,000 requests a second | 20 a second |
| `import` of 40,000 records behind a limit of 20 requests a second | Stops, and blames the address | 7.7 s |
| `put` through a round-robin pool of three, three runs | 10.01 s each, waiting out its fence | 0.02 to 0.03 s |

The other rows are single runs on real processes. The cause is common to all: a status was believed whoever gave it, and one node's word stood for every copy of a write.

## Whose reply is it?

| option | verdict |
| --- | --- |
| Check the ETag's form | Mends one page. A delete has no ETag, and a cache's is well formed. |
| A fixed header on every reply | A cache keeps it. |
| Trust a node's own 503 and 412 | nginx's retry got both from a second node, for writes that the first had applied. |
| Take a proxy's 4xx for "not applied" | `error_page` gives any status after a failure, and a missing error page gives 404. |
| **A receipt: the request's ID, the status, the body's CRC and the version** | Chosen. A checksum does the same for the request, so a dropped condition or fence is refused. |

CRC-32 is in Python's standard library, so the example can check it. Only requests that ask pay for it.

0.3.0 gives no receipt, but tells its clock to any request with a fence. So a read that lacks a receipt is repeated with a far fence, and believed if the clock has run on.
A malformed fence gets the clock on any path, with no work done, in both releases. That made a new route for the clock needless.
0.2.0 gives neither, and is refused. That deleted unfenced doubt, the import's lines at risk, and the questions about the ring after each answer.

## At most once

| option | verdict |
| --- | --- |
| Never resend after another node's refusal | Safe. But a plain round-robin pool gives the same bytes as the lost reply, so every put through one would exit 3. |
| Wait for the fence, and then resend | The first copy may have been applied already. |
| Owners remember a client's write ID | The full cure, for imports and plain clients too. It needs the record format to change. |
| **Name one run in the fence, and resend the very same copy** | Chosen. Other nodes refuse it, and that run takes up only the first. Nodes of 0.3.0 already do both. |

After a proxy's page, an empty batch goes with the write's fence and ID. If the node takes that up first, the write is void, and a 413 is a prompt exit 2.
Using that after a balancer's miss as well was rejected on paper: with two nodes in turn, every write would miss and every cancellation hit.

An import keeps fences that name every node. With one name, each batch would be uploaded as often as there are nodes.
Its records go [on a condition](../decisions/an-import-reads-before-it-writes.md) instead.

Naming one run at first broke HAProxy's `balance uri`: `/healthz` and the key led to different nodes, and 6 of 6 puts exited 3. A single write now greets at its own path, and all pass.

## Slowing down

Halving the window made requests smaller and more frequent. Now each wholly refused request costs a pause of 6 ms, growing by a quarter to 1 s, which bounds
refusals at about 170 a second even while others are served. A proxy's refusal leaves the window alone, and a wait for `Retry-After` does not count as queueing:
by calculation, batches of 4 at 20 a second would have taken 500 s for those 40,000 records.

## Smaller faults

- A value that quoted a request line with a `#` made the next get 400. The watcher now follows the framing, and looks only at request lines.
  Subtracting what bodies held was rejected: a chunked body could then hide a real fragment.
- nginx weakens ETags despite `no-transform`. Letting weak tags match would be safe here, but 0.3.0 documents RFC 9110's rule. The 412 names the cause.
- HTTP/1.1 needs exactly one `Host`.

**Wrong guess.** The first greeting took any refusal that had a clock. Where a proxy dropped only the fence, the write then went out, and ended unknown. Now `altered` stops it.

**Size.** 1,153 lines added and 584 deleted outside the integration tests, counting those that only moved.
