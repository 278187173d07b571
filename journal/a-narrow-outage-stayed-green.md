# A narrow outage left other nodes' pages green

**Found by** a trial of the status page in a browser.

**How it showed.** With one narrow range down among 13 to 17 nodes, other nodes said "Ready" for up to four minutes, even above their own check's "1 with no quorum".

**Cause.** The lookout read one random key in each 32nd of the ring, so it found a narrower range only by luck. It never heard what a check had found.

**Fix.** In a ring of up to 32 nodes a sweep also walks the ring, and judges it as `check` does. A check through the node sets the verdict at once.
The verdict is then held by listing one ID of the lost range, until that answers.

**Weighed and not built.** Searching for a key in each range: a range of a 20,000-node ring can be a billionth of it. Listing one ID after each known node, with no walk:
listings can be refused by a range that serves gets, which would be a false alarm.

**Cost.** A status from each node every 8 s, while someone looks at a small ring. In a larger ring a narrow outage still needs a check or a failed request.

**Test.** `test_a_narrow_outage_shows_within_15_s_and_at_once_after_a_check`, in tests/test_status_page.py.

**Open** in larger rings: `known_issue_in_a_ring_of_over_32_nodes_a_narrow_outage_is_not_noticed`, in crates/api/src/check/tests.rs.
