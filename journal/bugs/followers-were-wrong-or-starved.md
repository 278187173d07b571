# Followers were wrong or starved, and not told

**Found by** independent tests of the feed and of proxies. Each script passes now, in one run. None has a test of the project's own yet.

| cause | fix |
| --- | --- |
| A restored lone node's ticks ran past the cursor, so no `reread` came. | Each run of an only member is a history of its own. That costs a reread at each restart. The disk's list of boots would not do: it is trimmed, and a live backup has the same boot. A whole ring that is restored [was mended later](the-feed-missed-a-restored-ring.md). |
| Python followed a redirect without its body, and so without the cursor. | The example follows none. |
| A cut-off member answers 200, and `follow` turned only on errors. | It goes to the node with the least lag. |
| A span with no records counted as news, so a reply went before any poll. | Only records and rereads count. |
| A poll that waited for the upload cap kept its place from other followers. | It ends, and its followers are put off. |
| A node that had missed the switch answered 409 to a cursor. | It answers 503, and a running `follow` outlasts a 409. |
