# A founder that lost its store early could never found its ring

**Found by** an independent test of the operator's tools.

**How it showed.** The founder's store was damaged before a third host came. `found` said that it may found, `recover` exited 4, and the ring never served.

**Cause.** Only the first start wrote the first roster, and salvage keeps no roster.

**Fix.** A founder of three or more copies that knows no lineage and holds nothing takes the first roster again at any start. It is then just like a backup of its first day, and founds only with [a permit](../decisions/a-permit-to-found.md).
`init` marks the folder in `state.json`. One of an earlier release is known by its authority key, which must be put back there if it was moved.

**Test.** `a_founder_whose_store_is_lost_or_damaged_before_it_has_three_hosts_founds_its_ring`.
