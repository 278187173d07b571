# A proxy added an age past the checksum

**Found by** a comparison of the manual's pages, and then shown by an independent test of proxies, on real processes.

**How it showed.** With `proxy_set_header Ringkeep-Max-Age 60` in nginx, plain gets by the Python client and by `ringkeep get` gave a replaced value 11 times of 12, and a deleted one too. With `Age` hidden, nothing showed it.

**Cause.** The checksum leaves that header out, as losing it is harmless. Gaining it was not thought of, and the receipt said nothing of ages.

**Fix.** The receipt ends in `max-age=SECONDS` if the request arrived with the header. Both clients refuse a reply that was allowed more than they asked for. That one check covers gets, sets and batches, and so the commands that compare by batch.
If `Age` is missing from such a reply, the Python client gives the age that was allowed.

| option | why not |
| --- | --- |
| The checksum covers the header. | Clients of 0.5.0 would get 400 from new nodes for every get with an age, and new clients from old nodes. |
| The node ignores an age that the checksum doesn't cover. | Clients of 0.5.0 would silently lose their ages, and their reads in an outage. |
| Clients look at `Age`. | A proxy can hide it, and caches rewrite it. |

Both clients of 0.5.0 skip the new word, or take it for the version of a reply that has no use for one.

**Test.** `test_no_answer_is_taken_if_a_proxy_has_allowed_it_an_age`, for both clients.

**Cost.** A receipt's format gains a word, which the changelog names. A node of 0.5.0 behind such a proxy stays unprotected.
