# Twenty-eight places where the pages disagreed

**Found by** an independent listing of every promise of 0.4.0. The cause is the same throughout: a summary was not rewritten when its details changed.

| how it was settled | subjects |
| --- | --- |
| The product was mended. | A keyed batch that got 503 after an applied try. |
| A summary now says what its details said. | Founders' backups; 504 for a late keyed write; how long `cannot_tell` lasts; writes in flight at an owner's death; retries after 503; ETags of edits; `reread` over several replies; states that the feed skips; what tokens reach; an interrupted recovery; leaving a ring of one copy; readiness; writes as a node wakes; uses of the wall clock; open ports; relayed copies; the way back; ranges read at once; throughput beside 0.3.0. |
| The README's list was rewritten. | Which known issues lose data. |
| Both were true. | A key's 30 s, as notes are kept a margin longer. A member that is excused after 20 s is so after 30. Exit 2 speaks of records. A slow line's trial fails no request. A range with a dead third seat is still seated on three hosts, and each write on two. |
| The promise stands, and the exception is a known issue or a limit. | A starved machine answers late. A paused owner's last instant. Pages on a detour keep to no cap. |

The page of promises has more limits than the user's own list. None was added or widened here.
No test reads these sentences.
