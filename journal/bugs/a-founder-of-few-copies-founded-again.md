# A founder of one or two copies founded a second archive, in full reach of the first

**Found by** two independent tests, of the core and of the operator's tools.

**How it showed.** The founder's folder was copied just after `init --replicas 2`, and put back later. It answered 404 for every key, acknowledged puts that
the ring never got, and passed its own `check`, for good. `--join` made no difference, nor did raising the ring to three copies meanwhile.

**Cause.** With fewer than three copies a founder drew its lineage at its first start, and served at once. Each archive then refused the other, and nothing more happened.

**Fix.** A founder that has seeds draws no lineage until another node is on its ring, and so takes the lineage of its seeds if they have one. A node that is all
of its archive, and meets another archive of the same authority, gives up its vote. It keeps its records, and `status` names both archives.

**Weighed and not built.** Fixing the lineage at `init`. The restored founder would then be a fresh sole seat of the real archive, free to seal rosters into it.

**What stays.** With no seeds it serves until a peer reaches it, as the true first day is the same to it.
So it is with any count of copies, out of the ring's reach and beside newcomers whose invitation names no archive (`known_issue_a_founder_out_of_reach_*`).
Birth times give away a copy that was made file by file, but [that attempt](one-restarted-disk-was-a-quorum.md) also stopped a new founder whose folder had only been moved to its server.

**Cost.** A new founder of one or two copies whose `--join` names other nodes serves only once one has joined. A ring that has shrunk to one node stops if it meets such a founder.
`test_a_new_founder_serves_*` and `test_a_ring_of_one_node_goes_on_*`, in tests/test_known_issues.py, show both, and are expected to fail.

`check` and `status` at first blamed a lack of three hosts for that wait, as an independent test found. They now name `--join`.

**Tests.** crates/cli/tests/node/first_day.rs.
