# The ports' own refusals were in no metric

- **Found by** an independent test of what the node offers the outside.
- **It showed** as no put in `ringkeep_requests_total`, after a paused member had refused 50.
- **Cause:** Only requests that reached the node were counted.
- **Fix:** The guard counts each 503 that it gives, as do batches and Redis commands that find no memory.
- **Test:** `writes_that_the_port_refuses_are_counted`, in `crates/api/tests/guards`.
- **Left:** `ringkeep_ring_failures_per_second` counts only what reaches the core, which `test_writes_that_a_port_refuses_count_among_the_rings_failures` shows. A read whose reply finds no memory counts as `ok` and as `refused`. A Redis command that is refused before it is parsed is not counted.
