# A narrow outage left other nodes' pages green

**Found by** a trial of the status page in a browser.

**How it showed.** With one narrow range down among 13 to 17 nodes, other nodes said "Ready" for up to four minutes, even above their own check's "1 with no quorum".

**Cause.** The lookout read one random key in each 32nd of the ring, so it found a narrower range only by luck. It never heard what a check had found.

**Fix.** In a ring of up to 32 nodes a sweep also walks the ring, and judges it as `check` does. A check through the node sets the verdict at once.
The verdict is then held by listing one ID of the lost range, until that answers.

**Weighed and not built.** Searching for a key in each range: a range of a 20,000-node ring can be a billionth of it. Listing one ID after each known node, with no walk:
listings can be refused by a range that serves gets, which would be a false alarm.

**Cost.** A status from each node every 8 s, while someone looks at a small ring.

**Test.** `test_a_narrow_outage_shows_within_15_s_and_at_once_after_a_check`, in tests/test_status_page.py.

## In larger rings

Among 40 nodes, other pages said "Ready" for 1 to over 9 minutes, though the survivor knew in 6 s.

| option | verdict |
| --- | --- |
| Spread it as ring news | Every node pays for each flapping range, looked at or not, just when the ring is in trouble. A node that starts later needs it repeated. |
| Post the lost range's ID in the ring, as a record | A post outlives its outage, and a listing of that ID may later be refused for another cause: a false alarm. |
| Date the post | Clocks are wrong. |
| **Post the survivor's ID** | Chosen. A reader asks that node, and then tries the range itself. A stale post misleads nobody, and a dead node's is passed over. |

It needs no new message. A sweep costs two more gets, and a ring with no outage and no reader sends nothing.

With 200 real processes and three copies, two members of the narrowest range were stopped, three times. All 197 nodes outside the range were asked every 2 s.
The last showed the outage after 18.4, 17.9 and 17.8 s, and its end within 5.3 s.

A range with no survivor has nobody to post. Its neighbours, which share all but one of its members, then usually have no quorum either.
