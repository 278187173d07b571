# Long values waited in a queue that admission did not see

**Found by** independent tests of the paths of requests, of the clients and of the core, in a dozen forms. None needed a fault.

**How it showed.** Past its line's rate, an owner served next to no put of 8 KB, and most ended unknown. So did failed conditions on long records, and pipelines of puts. After a crowd
of gets, long values stayed unreadable under a light load. One slow reader had every member refuse long puts. A member grew by 500 MiB for its replies, and a lone node by all that it had put in 12 s.
On a fast network, a few puts of 1 MiB hung until their deadline.

**Cause.** A message of over 3,500 bytes passes the send budget, and may wait 30 s in the transport. Every role asked only the budget, so each went on adding, and timers added repeats.
A get that was proven, and only waited for its bytes, went to the owner, which wrote the value again. The parcels' cap applied only to what a node received. A resend waited for a transfer at 4 Mbit/s, on any line.

**Fix.** The transport tells the core what waits for each peer, and the core adds what it sends meanwhile (`context/uplink.rs`). Nobody adds a value that would wait over 1 s. The entry node holds a put back,
the owner puts it off before applying it, and a member or hub leaves the record out. A proven get stays away from the owner. A connection has 256 KiB of writes in flight. The parcels' cap applies to all.
A whole value is sent again after its queue's time, or 1 s. For entry nodes of 0.2.0, an owner also makes room for an old value before it writes, and keeps 16 MiB of them for each.

**Wrong guesses.** Leaving a slow peer's values out of the sum hid the queue when all six members' paths had been slowed; each now counts for what it can take. A put of 8,000 bytes was compared with
queued messages of 8,300, which the transport ranks behind it, so it saw no queue at all. Skipping a resend while anything was on its way to the owner meant that a lost refusal was never repeated under load; every other resend now goes.
With as much room as writes, the replies of a hot key shut them out, so replies get half. With equal room, failed conditions crowded out real puts. Dropping values after 10 s in place of 30 lost ones that a throttled line would have carried, and was undone.

**Cost.** Pipelines of long values are slower, and the excess is refused. Three members that were asked for 1,344 MiB at once served 383 values in time, where they had served 672. Nodes of 0.2.0 flood until they are upgraded.
A pipeline that needs far longer than its deadline may still have a few writes refused, unapplied.

**Tests.** crates/sim/tests/long_values.rs; those in `context/uplink.rs`; `a_proven_get_waits_for_its_bytes_and_never_goes_to_the_owner`; `a_node_keeps_only_so_many_of_the_values_that_it_has_put`;
`a_pipeline_of_long_puts_begins_only_a_few_at_a_time` in crates/api/tests/windows.rs.
