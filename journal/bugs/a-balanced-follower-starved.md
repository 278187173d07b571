# A balanced follower starved

**Found by** an independent test of large rings.

**How it showed.** Among 250 nodes at 200 puts a second, a follower that asked ten nodes in turn fell over a minute behind. Three quarters of what it got were repeats, and no span was named.

**Cause.** A cursor of over 128 steps was rounded down by up to 30 s of the ring's changes, whatever a reply holds. Only the node that made a cursor remembers the exact places, so each hop undid about as much as its reply had gained.

**Fix.** Each reply shows how many seconds of the ring's changes a full one holds. Rounding gives up at most a quarter of that.

**Cost.** A busy ring's cursors are longer, up to the same 1,024 steps. Past that many ranges, rounding is forced, so a follower of a very large ring should still keep to one node or ask for long replies.

**Test.** `most_of_a_busy_rings_next_reply_is_new`.
