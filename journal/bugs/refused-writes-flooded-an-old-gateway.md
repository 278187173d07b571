# Refused writes flooded a gateway of 0.3.0, and stalled imports

> Superseded by [The core mixes only with 0.4.1, and writes only with trails](../decisions/mixing-only-with-0.4.1.md).

**Found by** an independent test of [the bar on that release's writes](old-entry-nodes-dropped-keys.md), which caused both.

**How it showed.** Such a gateway sent each refused write again for 9 s, which took 67 times its bytes and failed its reads. An `import` that named it beside sound nodes crawled.

**Cause.** The bar answered "wrong owner", on which 0.3.0 looks for another. And a command that met a node which takes no idempotency keys sent its write to the same node without one.

**Fix.** The owner answers `TooFewHosts`, which that release takes as final. Its words are off the mark, but 0.3.0 knows only one other final refusal, a full disk's. Commands go without keys only if no node that answers takes them.

**Tests.** `once_trails_are_kept_a_node_of_0_3_0_only_reads` and `writes_pass_over_a_node_that_takes_no_keys_if_another_does`.
