# The Python client

**Problem.** The example needed 146 lines to talk to a ring safely, and had no batches and no open connections. A trial user's own client took 40 lines, with no fences or receipts. Every site would have written one or the other.

## The library under it

| option | verdict |
| --- | --- |
| `http.client` | No pool, and no check for a connection that the node has closed. |
| httpx | It has HTTP/2 and asyncio, but brings five packages, and 0.28.1 was its latest release. |
| urllib3 | Chosen. It is one package, its pools are for threads, it sends a path as given, and it tells a connection that never opened from one that broke. |

## Sending a write again

| option | verdict |
| --- | --- |
| An idempotency key, and give up within its 30 s, as the example did | Every failure is a 504, so a caller never learns "not applied". A sleep of the machine can outlast the key. |
| A key, a fence and `Ringkeep-First-Try` on each try | Chosen. The ring looks back as far as is needed, or says that it can't tell, and a 503 speaks for its try. |
| Learn the clock from a write with a void fence, as the example did | It sends the value twice, and counts as a refusal in the alerts' figures. |
| Learn it from `/healthz` | A proxy may answer that itself, or route it to another node. |
| Learn it from a get of the write's own path, with a malformed fence | Chosen. The commands do the same. |

A node's 503 speaks for one copy of a request. So it counts as "not applied" only if the fence named that node's run alone, and the try had a write ID. Behind a balancer, a write that fails for good is therefore in doubt.
A refusal that may be one node's, such as a 401, is tried on every node, and settles no earlier try.

A batch raises if any write failed. Errors in a returned list are too easy to ignore.

## Tidying an index

A trial with bare keys as entries lost the book's ISBN in 96 of 100 staged races, with a pause of 0.5 s before the removal.

| option | verdict |
| --- | --- |
| Never remove | Safe, and the sets only grow. |
| Remove on the condition of the set's ETag | An editor who finds its entry in place changes no ETag. |
| Remove, then write the record again and put the entry back if it has changed | A crash between the two loses the book. |
| Name the version that the editor read | "Absent" can hold twice, and an entry grows by 32 digits. |
| Name the revision that the edit will make | Chosen. Any edit that can still succeed has another entry. Records must not be deleted. |

The test lets a rival or a crash in before each call of each recipe, in turn.

## Wrong guesses

- The first test under kills took the next node down as soon as the last was ready. With three copies, a range then had one dead member and one that had not caught up, and rightly refused for 120 s. A check named it in two of three further runs. The test now waits until the node has caught up.
- A merge first copied the loser's other fields too. A retry then kept the copy, and dropped a rival's later edit of the loser. The redirect now keeps those fields.
