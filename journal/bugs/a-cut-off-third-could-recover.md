# A cut-off third could recover, and so could an old node's walk

> Superseded by [A recovery needs word of who is gone](../decisions/a-recovery-needs-word-of-who-is-gone.md), as to the rule.

**Found by** reading the first mends of recovery. Both were then shown on real processes, the second with a stand-in for the old node.

| how it showed | cause | fix |
| --- | --- | --- |
| Three nodes of seven were cut off, and `recover --yes` through one exited 0. When the cut healed, the other four's acknowledged writes were set aside. | It refused only if over two thirds of the named nodes were silent. | It [refuses unless this side is plainly the larger](../decisions/only-the-larger-side-recovers.md). |
| Through a `--node` of 0.5.0, it started a range empty though nodes had cached it. | That release lists no caches, and a missing list was read as an empty one. | The two are told apart. A range that is not intact is left alone, with exit code 4. |

**Tests.** `tests/test_recovering.py`, and two in `recover/reach.rs`.

**Cost.** More recoveries need `--most-are-gone`. A ring of 0.5.0 needs one node or gateway of 0.5.1 for this release's `recover`. A check has one more field, `others_away`.
