# Parts of a request went unread, and changed its meaning

**Found by** an independent test of the clients. `PUT /v1/keys/lang/C#` overwrote `lang/C`, and `DELETE /v1/keys/issue#7` removed `issue`.
`If-None-Match: *` on `/v1/batch/put` was passed over, and the batch overwrote. So was a condition in a `DELETE`'s body.
A `PUT` with a body and no length emptied the record.

**Cause.** The `http` crate cuts a fragment off the target before any handler sees it. The guard against parts that the node doesn't act on knew of none of these.

**Fix.** Each is refused. Hyper has no hook for the raw line, so `crates/api/src/http/fragments.rs` watches the connection's bytes for a target with a `#`,
and the guard refuses the request that has that target. To know where each body ends would take a second HTTP parser, so it doesn't.

At first the mark served one request. An independent test then pipelined `GET issue` and `PUT issue#2`: the get used the mark up, and the put overwrote `issue`.
The mark now stays, and the refusal ends the connection.

A put with no length at first waited 0.1 s, and was refused if bytes followed. A later body, or one that ended in a blank line, passed for none. No wait settles that, so every such put now gets 411.

**Cost.** Every byte of a request is copied and searched once more. A body that quotes such a request line has the next request for that very target, on that connection, refused.
A bare `curl -X PUT`, and `ringkeep put KEY ""` of 0.2.0, send no length and are refused.

**Tests.** `a_fragment_in_a_target_reaches_no_other_key`, `a_body_that_would_go_unread_is_refused` and `a_batch_with_a_condition_in_its_head_is_refused` in `crates/api/tests/ports.rs`, and `a_fragment_is_seen_however_its_line_is_split`.
