# A cut-off node silenced an alert

**Found by** an independent test with Prometheus, on 0.4.0.

**How it showed.** Two gateways were scraped, and one was cut off. The alert for ranges at risk never fired.

**Cause.** The cut-off gateway published a ring of no nodes, with no range at risk, and the rule took the least of both. Its count of nodes would also have paged that a fifth of the ring had gone.

**Fix.** The rules go by the scraped nodes that see most of the ring. The first idea was to publish nothing from a node that reaches nobody. That would have missed two nodes that are cut off together.

**Test.** tests/alerts.yml, which `promtool` runs.
