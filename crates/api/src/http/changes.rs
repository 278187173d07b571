//! The change feed.

use std::time::Duration;

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use bytes::Bytes;
use ringkeep_core::{FeedRefusal, FeedStart, Follow, Interest, KEY_LEN_MAX, Request};
use ringkeep_json::{
    Blob, CHANGES_LIMIT_MAX, CHANGES_WAIT_MAX, Change, Changes, ChangesQuery, ChangesRequest, IdSpan,
    cursor_text, parse_cursor, time_text,
};
use ringkeep_node::{Deadline, Moment};

use super::refusal::{Refusal, parse_json};
use super::{Due, Permitted, Shared, packing};
use crate::arrival::Dated;
use crate::expected::expect;
use crate::memory::ALLOWANCE;
use crate::permit::Permit;
use crate::service::Service;

const LIMIT_DEFAULT: u32 = 1000;
/// A ring that is all down answers at once that it lags.
const ASKING_GAP_MIN: Duration = Duration::from_millis(100);

/// Follow changes
///
/// Pass each reply's `cursor` to the next request, through any node. Every acknowledged change, or a later state of
/// its key, then comes at least once. A cursor may grow too long for a URL while many ranges are down, so programs
/// should use POST.
#[utoipa::path(get, path = "/v1/changes", operation_id = "changes", tag = "records", params(ChangesQuery),
    responses((status = 200, description = "The next changes.", body = Changes)))]
pub(super) async fn by_query(
    State(service): Shared,
    Extension(deadline): Due,
    Extension(permit): Permitted,
    Extension(socket): Extension<Dated>,
    headers: HeaderMap,
    query: Result<Query<ChangesQuery>, QueryRejection>,
) -> Result<Response, Refusal> {
    let Query(ChangesQuery { cursor, prefix, values, limit, wait, continues }) = query?;
    if prefix.as_ref().is_some_and(|prefix| prefix.contains(char::REPLACEMENT_CHARACTER)) {
        return Err(Refusal::bad_request("`prefix` is not UTF-8; send it to POST /v1/changes"));
    }
    let request =
        ChangesRequest { cursor, prefix: prefix.map(|it| Blob(it.into())), values, limit, wait, continues };
    Ok(packing::json(&headers, &follow(&service, &permit, &socket, request, deadline, 0).await?))
}

/// Follow changes, with the parameters in the body
///
/// As `GET /v1/changes`.
#[utoipa::path(post, path = "/v1/changes", operation_id = "post_changes", tag = "records", request_body = ChangesRequest,
    responses((status = 200, description = "The next changes.", body = Changes)))]
pub(super) async fn by_body(
    State(service): Shared,
    Extension(deadline): Due,
    Extension(permit): Permitted,
    Extension(socket): Extension<Dated>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Refusal> {
    let request =
        if body.is_empty() { ChangesRequest::default() } else { parse_json(&service, &body).await? };
    Ok(packing::json(&headers, &follow(&service, &permit, &socket, request, deadline, body.len()).await?))
}

async fn follow(
    service: &Service,
    permit: &Permit,
    socket: &Dated,
    request: ChangesRequest,
    mut deadline: Deadline,
    body_len: usize,
) -> Result<Changes, Refusal> {
    let ChangesRequest { cursor, prefix, values, limit, wait, continues } = request;
    let (Blob(prefix), values) = (prefix.unwrap_or_default(), values.unwrap_or(true));
    let (limit, wait) = (limit.unwrap_or(LIMIT_DEFAULT), wait.unwrap_or(0.0));
    permit.check(&prefix)?;
    if !(1..=CHANGES_LIMIT_MAX).contains(&limit) {
        return Err(Refusal::bad_request(format!("`limit` is 1 to {CHANGES_LIMIT_MAX}")));
    } else if !(0.0..=CHANGES_WAIT_MAX).contains(&wait) {
        return Err(Refusal::bad_request(format!("`wait` is 0 to {CHANGES_WAIT_MAX} seconds")));
    } else if prefix.len() > KEY_LEN_MAX {
        return Err(Refusal::bad_request(format!("`prefix` is at most {KEY_LEN_MAX} bytes")));
    }
    let (mut start, interest) = (parse_cursor(cursor.as_deref())?, Interest { prefix, keys_only: !values });
    let until = Moment::now() + Duration::from_secs_f64(if start == FeedStart::Now { 0.0 } else { wait });
    let mut continues = continues.unwrap_or(false);
    let client = std::ptr::from_ref(permit).addr();
    let tokens = service.credentials.get().clone();
    loop {
        let (request, asked_at) = (
            Request::Follow(Follow { start, interest: interest.clone(), limit, continues, client }),
            Moment::now(),
        );
        let found: Result<ringkeep_core::Changes, _> = expect(service.node.call_by(request, deadline).await)?;
        let ringkeep_core::Changes {
            records,
            replaced,
            reread,
            forgotten_until,
            now,
            lagging,
            is_caught_up,
            cursor,
        } = found?;
        // Its token may have been withdrawn, which the guard judges. A client that has gone must not keep a place.
        let must_return =
            !std::sync::Arc::ptr_eq(&tokens, &service.credentials.get()) || socket.has_hung_up();
        let is_hoarding = body_len > ALLOWANCE && !service.pool.is_roomy();
        if !records.is_empty() || !reread.is_empty() || must_return || is_hoarding || Moment::now() >= until {
            return Ok(Changes {
                changes: records.into_iter().map(|record| Change::new(record, values)).collect(),
                replaced: (replaced.into_iter().filter(|_| values))
                    .map(|record| Change { replaced: true, ..Change::new(record, true) })
                    .collect(),
                cursor: cursor_text(&cursor),
                lagging: lagging.into_iter().map(IdSpan::from).collect(),
                now: now.map(time_text),
                forgotten_until: Some(time_text(forgotten_until)),
                reread: reread.into_iter().map(IdSpan::from).collect(),
                caught_up: is_caught_up,
            });
        }
        tokio::time::sleep((asked_at + ASKING_GAP_MIN).left()).await;
        continues = true;
        (start, deadline) = (FeedStart::At(cursor), service.http_limit.counted_from(Moment::now()));
    }
}

impl From<FeedRefusal> for Refusal {
    fn from(refusal: FeedRefusal) -> Refusal {
        let (status, code) = match refusal {
            FeedRefusal::NoTrails => (StatusCode::CONFLICT, "mixed_ring"),
            FeedRefusal::DamagedCursor => (StatusCode::BAD_REQUEST, "bad_cursor"),
            FeedRefusal::ForeignCursor => (StatusCode::BAD_REQUEST, "foreign_cursor"),
        };
        Refusal::new(status, code, refusal)
    }
}
