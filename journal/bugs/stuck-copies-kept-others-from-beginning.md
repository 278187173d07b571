# Stuck copies kept a node's others from beginning

- **Found by** reading, and then staged in one process.
- **It showed** as a sound copy that never began, beside 256 whose owners kept asking and whose sources were silent.
- **Cause:** A job kept its place for as long as it was asked for.
- **Fix:** At the limit, one that has had no chunk for 10 s gives way, and begins again when its owner next asks. Below the limit nothing changes.
- **Test:** `copies_whose_sources_are_silent_keep_no_other_from_beginning`, in `crates/core/src/replica/transfer/puller.rs`.
