# Bundles skipped four gates of a lone write

**Found by** an independent test of requests, on real processes. All four came in with 0.5.0.

| how it showed | cause | fix | before | after |
| --- | --- | --- | --- | --- |
| A batch of 1,000 puts of 1,000 bytes, through an idle gateway on 2 Mbit/s | Its bundles all began at once, beside the sequencer. The node holds one for a quarter of its time. | A bundle is a call of the sequencer, and begins again if it was crowded out. | 1,338 of 6,000 refused | 0 |
| Batches through a node that has no direct path to one orderer | Room was judged by the dead direct flow, which holds all that it is given for 6 s. | `Context::wait_before` takes the quicker of the direct way and the detour. Orderers and members use it too. | 1,406 of 6,000 refused | 0 |
| Batches beside a range with no quorum | The table joins dead nodes' arcs to the next. The bundle went by its first key, and parted only on an orderer's answer. | It parts at a report or a timeout, if a known route ends among its keys. | 12 of 60 batches had sound keys fail | 0 of 180 |
| Five batches a second for such a range | A bundle counted as one request in that range's room, so the port's room filled first. | It counts as its writes, and a stuck one gives up the port's room. | 8,000 of 19,000 other puts refused | 0 |

Those are single runs of the finder's cases, on three cores of a crowded machine. Each then held in five more. [The decision](../decisions/a-bundle-is-admitted-range-by-range.md) has the options.

**Tests.** In that order: `a_batchs_bundles_begin_a_few_at_a_time_and_again_if_they_are_crowded_out`, `a_long_write_does_not_wait_behind_a_cut_path_while_there_is_a_detour`,
`a_bundle_that_begins_in_a_dead_range_fails_no_key_of_the_next` and `bundles_for_a_dead_range_count_as_their_writes_and_the_excess_is_refused_at_once`.
The bundles' model has a new event, a route that splits the bundle, and keeps every rule in all histories of four steps.

**Cost.** A batch of over 256 KiB takes a further round trip or two, as one of lone writes does. `import` sends no longer ones, and was not timed again. A batch of over 1 MiB is now bundled too. No message changed.
