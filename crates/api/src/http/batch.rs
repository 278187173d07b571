//! Many gets, puts or deletes in one request, each with its own outcome.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use bytes::Bytes;
use ringkeep_core::{Answer, Change, Condition, Failure, Gate, Members, Record, VALUE_LEN_MAX, Written};
use ringkeep_json::{
    BATCH_ITEMS_MAX, BatchDelete, BatchGet, BatchPatch, BatchPut, BatchReply, Blob, Delete, KeyPatch,
    Outcome, Put, Value,
};
use ringkeep_node::Deadline;
use tokio::time::timeout;

use super::ages::{AgeHeader, age_header, max_age_in, seconds_of};
use super::bundles::sort_out;
use super::conditions::parse_version;
use super::described::ReadParams;
use super::keys::{put_status, valid_key};
use super::refusal::Refusal;
use super::refusal::parse_json;
use super::sets::{change_of, patched};
use super::tries::Tries;
use super::{Due, Permitted, Shared};
use crate::bundle::Bundle;
use crate::expected::{Dated, expect};
use crate::metrics::Operation;
use crate::permit::Permit;
use crate::sequencer::{Action, BOOKKEEPING_BYTES, Sequencer};
use crate::service::{FIRST_TURN_BYTES, Service, value_bytes, write};
use crate::stint::Stint;

const REPLY_VALUE_BYTES_MAX: usize = 16 << 20;
/// A batch waits for room for this part of the deadline at most.
const WAIT_PARTS: u32 = 4;
/// Once a batch has gone through so much of values, the thread that serves every client turns to the others.
const TURN_BYTES: usize = 1 << 20;

/// With how long the last fifth of the items held it up, so that a client can tell a few slow ones from a queue.
type Reply = ([(&'static str, String); 1], Json<BatchReply>);

/// Read many records
///
/// Each key is read on its own, so the values are not a snapshot. Once they pass 16 MiB, or less if they are
/// full of control characters, the remaining items get 503 and can be asked for again.
#[utoipa::path(post, path = "/v1/batch/get", operation_id = "batch_get", tag = "records", request_body = BatchGet,
    params(ReadParams),
    responses((status = 200, description = "An outcome for each key.", body = BatchReply)))]
pub(super) async fn get(
    State(service): Shared,
    Extension(deadline): Due,
    Extension(permit): Permitted,
    headers: HeaderMap,
    body: Bytes,
) -> Result<(AgeHeader, Reply), Refusal> {
    let (BatchGet { keys }, max_age) = (parse_json(&service, &body).await?, max_age_in(&headers)?);
    let (mut lease, mut held, mut weighed) = (service.pool.lease(), 0, 0);
    let full = || {
        Refusal::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "reply_full",
            "the reply is full; ask for this key again",
        )
    };
    let actions =
        keys.into_iter().map(|Blob(key)| Ok(Action::Get(valid_key(key)?, max_age.unwrap_or_default())));
    let reply = run(&service, &permit, deadline, actions, &[], |answer| {
        let Dated(record, age): Dated<Option<Record>> = expect(answer)?;
        let age = max_age.map(|_| seconds_of(age));
        let Some(record) = record else { return Ok(Outcome { age, ..failed(Refusal::no_such_key()) }) };
        // Weighing goes through every byte, so it comes last, and only one value is weighed in vain.
        if weighed + record.value.len() > REPLY_VALUE_BYTES_MAX {
            return Err(full());
        }
        if !lease.resize(held + record.value.len()) {
            service.metrics.count_refused(Operation::Get, 1);
            return Err(Failure::Overloaded(Gate::Port).into());
        }
        (held, weighed) = (held + record.value.len(), weighed + weight(&record));
        if weighed > REPLY_VALUE_BYTES_MAX {
            return Err(full());
        }
        let (value, version) = (Some(Value::of(&record)), Some(record.version.to_string()));
        Ok(Outcome { status: StatusCode::OK.as_u16(), value, version, age, ..Outcome::default() })
    })
    .await?;
    Ok((age_header(reply.1.results.iter().filter_map(|it| it.age).max()), reply))
}

fn failed(Refusal(problem): Refusal) -> Outcome {
    Outcome { status: problem.status, problem: Some(problem), ..Outcome::default() }
}

/// A value's length, or more if its JSON is longer than base64 would be.
fn weight(record: &Record) -> usize {
    let member_len = |member: &[u8]| match text_len(member) {
        Some(len) => len + r#""","#.len(),
        None => member.len().div_ceil(3) * 4 + r#"{"base64":""},"#.len(),
    };
    let json_len = match record.is_set() {
        true => Members::each_in(&record.value).map(member_len).sum(),
        false => text_len(&record.value).unwrap_or(0),
    };
    record.value.len().max(json_len * 3 / 4)
}

/// With JSON's escapes. `None` if it is not text.
fn text_len(value: &[u8]) -> Option<usize> {
    let escaped_len = |byte| match byte {
        b'"' | b'\\' | b'\n' | b'\r' | b'\t' => 2,
        ..b' ' => r"\u0000".len(),
        _ => 1,
    };
    str::from_utf8(value).ok().map(|text| text.bytes().map(escaped_len).sum())
}

/// Write many records
///
/// Not atomic: check every outcome. If the request as a whole is refused, this try wrote nothing.
#[utoipa::path(post, path = "/v1/batch/put", operation_id = "batch_put", tag = "records", request_body = BatchPut,
    responses((status = 200, description = "An outcome for each record.", body = BatchReply)))]
pub(super) async fn put(
    State(service): Shared,
    Extension(deadline): Due,
    Extension(permit): Permitted,
    Extension(tries): Extension<Tries>,
    body: Bytes,
) -> Result<Reply, Refusal> {
    let BatchPut { records } = parse_json(&service, &body).await?;
    drop(body);
    let unseen = Vec::from_iter(records.iter().map(|it| tries.may_be_unseen(&it.idempotency_key)));
    let actions = records.into_iter().map(|put| put_action(put, tries));
    run(&service, &permit, deadline, actions, &unseen, |answer| {
        let written: Written = expect(answer)?;
        let version = written.version.map(|version| version.to_string());
        Ok(Outcome { status: put_status(&written)?.as_u16(), version, ..Outcome::default() })
    })
    .await
}

/// Delete many records
///
/// Not atomic: check every outcome. If the request as a whole is refused, this try deleted nothing.
#[utoipa::path(post, path = "/v1/batch/delete", operation_id = "batch_delete", tag = "records",
    request_body = BatchDelete,
    responses((status = 200, description = "An outcome for each record.", body = BatchReply)))]
pub(super) async fn delete(
    State(service): Shared,
    Extension(deadline): Due,
    Extension(permit): Permitted,
    Extension(tries): Extension<Tries>,
    body: Bytes,
) -> Result<Reply, Refusal> {
    let BatchDelete { records } = parse_json(&service, &body).await?;
    let unseen = Vec::from_iter(records.iter().map(|it| tries.may_be_unseen(&it.idempotency_key)));
    let actions =
        records.into_iter().map(|Delete { key, if_version, if_unwritten_since, idempotency_key }| {
            let conditions = if_version.map(version_is).into_iter().collect();
            let mut write = write(valid_key(key.0)?, Change::Delete, conditions);
            write.unwritten_since = if_unwritten_since.map(|place| place.0.into());
            tries.tag(write, idempotency_key.as_deref().map(str::as_bytes)).map(Action::Write)
        });
    run(&service, &permit, deadline, actions, &unseen, |answer| match expect::<Written>(answer)?.applied {
        true => Ok(Outcome { status: StatusCode::NO_CONTENT.as_u16(), ..Outcome::default() }),
        false => Err(Refusal::condition_failed()),
    })
    .await
}

/// Edit many sets and counters
///
/// Not atomic: check every outcome. If the request as a whole is refused, this try changed nothing.
#[utoipa::path(post, path = "/v1/batch/patch", operation_id = "batch_patch", tag = "records", request_body = BatchPatch,
    responses((status = 200, description = "An outcome for each record.", body = BatchReply)))]
pub(super) async fn patch(
    State(service): Shared,
    Extension(deadline): Due,
    Extension(permit): Permitted,
    Extension(tries): Extension<Tries>,
    body: Bytes,
) -> Result<Reply, Refusal> {
    let BatchPatch { records } = parse_json(&service, &body).await?;
    let unseen = Vec::from_iter(records.iter().map(|it| tries.may_be_unseen(&it.idempotency_key)));
    let actions = records.into_iter().map(|KeyPatch { key, patch, idempotency_key }| {
        let write = write(valid_key(key.0)?, change_of(patch)?, Vec::new());
        tries.tag(write, idempotency_key.as_deref().map(str::as_bytes)).map(Action::Write)
    });
    run(&service, &permit, deadline, actions, &unseen, |answer| {
        let written: Written = expect(answer)?;
        let (patched, version) = (patched(&written)?, written.version.map(|version| version.to_string()));
        Ok(Outcome { status: StatusCode::OK.as_u16(), patched, version, ..Outcome::default() })
    })
    .await
}

fn version_is(text: String) -> Condition {
    Condition::VersionIn(Vec::from_iter(parse_version(text.as_bytes())))
}

fn put_action(put: Put, tries: Tries) -> Result<Action, Refusal> {
    let Put { key, value, if_version, if_absent, if_absent_since, if_unwritten_since, idempotency_key } = put;
    if value.bytes.len() > VALUE_LEN_MAX {
        return Err(Failure::ValueLength.into());
    }
    let absent_since = if_absent_since.map(|tick| Condition::AbsentSince(ringkeep_core::Tick(tick)));
    let conditions = [if_version.map(version_is), if_absent.then_some(Condition::Absent), absent_since];
    let conditions = conditions.into_iter().flatten().collect();
    let mut write = write(valid_key(key.0)?, value.into_put(), conditions);
    write.unwritten_since = if_unwritten_since.map(|place| place.0.into());
    tries.tag(write, idempotency_key.as_deref().map(str::as_bytes)).map(Action::Write)
}

fn refuse_all(service: &Service, actions: impl Iterator<Item = Result<Action, Refusal>>) -> Refusal {
    actions.flatten().for_each(|action| service.metrics.count_refused(action.operation(), 1));
    Failure::Overloaded(Gate::Port).into()
}

fn poll_answer(
    cx: &mut Context<'_>,
    sequencer: &mut Sequencer,
    stint: &mut Stint,
) -> Poll<Option<(u32, Answer)>> {
    let polled = sequencer.poll_answer(cx);
    if polled.is_pending() {
        *stint = Stint::default();
    }
    polled.map(|next| next.map(|((_, place), answer)| (place, answer)))
}

/// `unseen` says of each write whether it may be a later try, unknown to its client.
async fn run(
    service: &Arc<Service>,
    permit: &Arc<Permit>,
    deadline: Deadline,
    actions: impl ExactSizeIterator<Item = Result<Action, Refusal>>,
    unseen: &[bool],
    mut outcome: impl FnMut(Answer) -> Result<Outcome, Refusal>,
) -> Result<Reply, Refusal> {
    if actions.len() > BATCH_ITEMS_MAX {
        let detail = format!("a batch is at most {BATCH_ITEMS_MAX} items; split it up");
        return Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", detail));
    }
    let mut lease = service.pool.lease();
    if !lease.resize_if_next(actions.len() * BOOKKEEPING_BYTES) {
        return Err(refuse_all(service, actions));
    }
    let mut results = vec![Outcome::default(); actions.len()];
    let room = service.batch_room.clone().acquire_many_owned(actions.len() as u32);
    let Ok(Ok(mut room)) =
        timeout((service.node.deadline() / WAIT_PARTS).min(deadline.answer_by.left()), room).await
    else {
        return Err(refuse_all(service, actions));
    };
    let (mut sequencer, mut items) = (Sequencer::for_batch(service), Vec::with_capacity(actions.len()));
    for (place, action) in actions.enumerate() {
        match action.and_then(|mut action| Ok(permit.admit(&mut action).map(|()| action)?)) {
            Ok(action) => items.push(((0, place as u32), action)),
            Err(problem) => results[place] = failed(problem),
        }
    }
    let (bundles, others) = sort_out(items, service.node.ranges_for_bundles());
    bundles.into_iter().for_each(|writes| sequencer.submit_bundle(Bundle { writes, deadline }));
    others.into_iter().for_each(|(tag, action)| sequencer.submit(tag, action, deadline, permit));
    let mut next_answer = |cx: &mut Context<'_>, stint: &mut Stint| {
        let polled = poll_answer(cx, &mut sequencer, stint);
        // Neither one slow item, nor many that wait behind their own key, may keep the whole batch's room.
        drop(room.split(room.num_permits().saturating_sub(sequencer.load())));
        polled
    };
    let (mut left, mut mostly_done_after) = (results.len(), deadline.arrived.elapsed());
    let (mut turn_bytes, mut stint, mut prints) =
        (TURN_BYTES - FIRST_TURN_BYTES, Stint::default(), Vec::new());
    while let Some((place, answer)) = poll_fn(|cx| next_answer(cx, &mut stint)).await {
        // Many connections' gets of one key end together, so each waits for its turn before a long value's work.
        turn_bytes += value_bytes(&answer);
        if turn_bytes >= TURN_BYTES {
            (turn_bytes, stint) = (0, Stint::default());
            service.stand_back().await;
        }
        let answer = stint.check(answer);
        let may_be_unseen = unseen.get(place as usize) == Some(&true);
        results[place as usize] =
            outcome(answer).unwrap_or_else(|it| failed(if may_be_unseen { it.for_all_tries() } else { it }));
        left -= 1;
        lease.resize(left * BOOKKEEPING_BYTES + (results.len() - left) * size_of::<Outcome>());
        if left >= results.len() / 5 {
            mostly_done_after = deadline.arrived.elapsed();
        }
        if let Some(value) = &results[place as usize].value {
            prints.push((place as usize, stint.print(&value.bytes)));
        }
    }
    for (place, print) in prints {
        if results[place].value.as_ref().is_some_and(|value| stint.print(&value.bytes) != print) {
            results[place] = failed(Failure::Unavailable.into());
        }
    }
    let tail = deadline.arrived.elapsed().saturating_sub(mostly_done_after).as_millis();
    Ok(([("server-timing", format!("tail;dur={tail}"))], Json(BatchReply { results })))
}
