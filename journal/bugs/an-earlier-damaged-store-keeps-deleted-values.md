# An earlier damaged store keeps deleted values

> Superseded by [An earlier damaged store goes once the ring has its records](../decisions/an-earlier-damaged-store-goes-on-proof.md).

**Found by** reading.

**Cause.** A second damage gives the first damaged store a number, and the node never removes that. Values in it outlast their deletion until a person does. `status` names the folder, and no client can read it.

**Tried.** Removing it with the last damaged store, if each had been read whole when it was salvaged. The deleted values went.
But so did the only copies of 2,000 records, where the second store was ruined and the first could not be read again just then.

A stricter rule could note which earlier stores each salvage has read again. It was not built, since a store that can't be read whole must stay in any case, and can't be rewritten either.

**Tests.** `known_issue_a_store_that_was_damaged_twice_*` and `an_earlier_damaged_store_stays_if_a_later_salvage_*`, in crates/node/src/storage/tests.rs.
