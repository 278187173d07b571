# Parts of a request went unread, and changed its meaning

**Found by** an independent test of the clients. `PUT /v1/keys/lang/C#` overwrote `lang/C`, and `DELETE /v1/keys/issue#7` removed `issue`.
`If-None-Match: *` on `/v1/batch/put` was passed over, and the batch overwrote. So was a condition in a `DELETE`'s body.
A `PUT` with a body and no length emptied the record.

**Cause.** The `http` crate cuts a fragment off the target before any handler sees it. The guard against parts that the node doesn't act on knew of none of these.

**Fix.** Each is refused. Hyper has no hook for the raw line, so `crates/api/src/http/fragments.rs` watches the connection's bytes for a target with a `#`,
and the guard refuses the request that has that target. To know where each body ends would take a second HTTP parser, so it doesn't.

To refuse every put with no length would break `curl -X PUT` and the released `ringkeep put KEY ""`, which send none. So it waits 0.1 s, and is refused if bytes follow.
A body that comes later, or ends in a blank line, still passes for none.

**Cost.** Every byte of a request is copied and searched once more. A body that quotes such a request line has the next request for that very target, on that connection, refused once.

**Tests.** `a_fragment_in_a_target_reaches_no_other_key`, `a_body_that_would_go_unread_is_refused` and `a_batch_with_a_condition_in_its_head_is_refused` in `crates/api/tests/ports.rs`, and `a_fragment_is_seen_however_its_line_is_split`.
