//! Listing records, a page at a time.

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::Response;
use bytes::Bytes;
use ringkeep_core::{FINGERPRINT_LEN, FINGERPRINTS_MAX, Filter, Id, KEY_LEN_MAX, Span};
use ringkeep_json::{Blob, LIST_LIMIT_MAX, LeftOut, ListQuery, ListRequest, Listing, Record, RingId, Value};
use ringkeep_node::Deadline;

use super::refusal::{Refusal, parse_json};
use super::{Due, Permitted, Shared, packing};
use crate::pages;
use crate::permit::Permit;
use crate::service::Service;

const LIMIT_DEFAULT: u32 = 1000;

/// List records
///
/// Follow `next` until it is null. The pages hold every record that existed throughout, and none that was
/// deleted before the first. After a failure, ask for the same page again.
#[utoipa::path(get, path = "/v1/keys", tag = "records", params(ListQuery),
    responses((status = 200, description = "One page.", body = Listing)))]
pub(super) async fn list(
    State(service): Shared,
    Extension(deadline): Due,
    Extension(permit): Permitted,
    headers: HeaderMap,
    query: Result<Query<ListQuery>, QueryRejection>,
) -> Result<Response, Refusal> {
    let Query(ListQuery { cursor, last, limit, values, prefix }) = query?;
    let prefix = prefix.unwrap_or_default();
    if prefix.contains(char::REPLACEMENT_CHARACTER) {
        return Err(Refusal::bad_request("`prefix` is not UTF-8; send it to POST /v1/list"));
    }
    let prefix = Blob(prefix.into());
    let request = ListRequest { cursor, last, limit, values, prefix, known: None };
    Ok(packing::json(&headers, &page(&service, &permit, request, deadline).await?))
}

/// List records, but for those that the client has
///
/// As `GET /v1/keys`. Records are left out where they are stored, so they cross no link.
#[utoipa::path(post, path = "/v1/list", operation_id = "list_unknown", tag = "records", request_body = ListRequest,
    responses((status = 200, description = "One page.", body = Listing)))]
pub(super) async fn list_unknown(
    State(service): Shared,
    Extension(deadline): Due,
    Extension(permit): Permitted,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Refusal> {
    Ok(packing::json(&headers, &page(&service, &permit, parse_json(&service, &body).await?, deadline).await?))
}

async fn page(
    service: &Service,
    permit: &Permit,
    request: ListRequest,
    deadline: Deadline,
) -> Result<Listing, Refusal> {
    let ListRequest { cursor, last, limit, values, prefix: Blob(prefix), known } = request;
    permit.check(&prefix)?;
    let (first, last) = (cursor.map_or(Id::MIN, |id| id.0), last.map_or(Id::MAX, |id| id.0));
    if first > last {
        return Err(Refusal::bad_request("`cursor` is after `last`; list a range that wraps as two spans"));
    }
    let limit = limit.unwrap_or(LIMIT_DEFAULT);
    if !(1..=LIST_LIMIT_MAX).contains(&limit) {
        return Err(Refusal::bad_request(format!("`limit` is 1 to {LIST_LIMIT_MAX}")));
    }
    if prefix.len() > KEY_LEN_MAX {
        return Err(Refusal::bad_request(format!("`prefix` is at most {KEY_LEN_MAX} bytes")));
    }
    let is_comparing = known.is_some();
    let Blob(known) = known.unwrap_or_default();
    if known.len() % FINGERPRINT_LEN != 0 || known.len() > FINGERPRINTS_MAX * FINGERPRINT_LEN {
        let rule = format!("`known` is at most {FINGERPRINTS_MAX} fingerprints of {FINGERPRINT_LEN} bytes");
        return Err(Refusal::bad_request(rule));
    }
    let (span, filter) = (Span::new(first, last), Filter { prefix, known, ..Filter::default() });
    let query = pages::Query { span, limit, keys_only: !values, filter };
    // What was left out is told of one orderer's page, and such clients read many spans at once themselves.
    let page = match is_comparing {
        true => query.scan(service, span, deadline).await?,
        false => query.gather(service, deadline).await?,
    };
    // An export's pages come in dozens, and each takes up to a millisecond to write out.
    service.stand_back().await;
    let records = page.records.into_iter().map(|record| Record {
        value: values.then(|| Value::of(&record)),
        key: Blob(record.key),
        version: record.version.to_string(),
    });
    let left_out = page.left_out.filter(|_| is_comparing).map(LeftOut::from);
    Ok(Listing { records: records.collect(), next: page.next.map(RingId), left_out })
}
