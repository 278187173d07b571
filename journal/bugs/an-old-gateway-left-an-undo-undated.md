# An old gateway left an undo file undated

> Superseded by [The core mixes only with 0.4.1, and writes only with trails](../decisions/mixing-only-with-0.4.1.md).

**Found by** an independent test of the commands beside a gateway of 0.3.0.

**How it showed.** With that gateway first in `--node`, `diff --undo` said that the ring had no feed, and its file restored no deleted record.

**Cause.** One node's 404 was taken for the ring's word. So it was for an import's checkpoint, and for the first request of `follow` and `revert`.

**Fix.** They ask the other nodes.

**Test.** `an_undo_file_is_dated_by_any_node_that_has_the_feed`.
