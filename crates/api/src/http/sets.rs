//! Sets and counters.

use std::borrow::Cow;

use axum::extract::State;
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use percent_encoding::percent_decode_str;
use ringkeep_core::{Change, Edited, Failure, Members, Misfit, VALUE_LEN_MAX, Written};
use ringkeep_json::{Blob, LIST_LIMIT_MAX, Patch, Patched, SetPage};

use super::conditions::{Preconditions, failure};
use super::described::{ConditionParams, KeyParam, ReadParams, TryParams};
use super::guard::Call;
use super::keys::{apply, etag, key_of};
use super::refusal::{Refusal, parse_json};
use super::{Due, Permitted, Shared, ages};
use crate::permit::has_stray_percent;
use crate::service::{FIRST_TURN_BYTES, Service};

pub(super) const PATH: &str = "/v1/sets/";
const LIMIT_DEFAULT: usize = 1000;

impl From<Misfit> for Refusal {
    fn from(misfit: Misfit) -> Refusal {
        match misfit {
            Misfit::IsSet => Refusal::new(
                StatusCode::CONFLICT,
                "wrong_kind",
                format!("{misfit}; read it at {PATH}{{key}}"),
            ),
            Misfit::IsPlain | Misfit::NotInteger => Refusal::new(StatusCode::CONFLICT, "wrong_kind", misfit),
            Misfit::Overflow => Refusal::new(StatusCode::CONFLICT, "overflow", misfit),
            Misfit::SetTooLarge => Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", misfit),
        }
    }
}

pub(super) fn change_of(patch: Patch) -> Result<Change, Refusal> {
    let refusal = || Refusal::bad_request("send either `increment`, or one or both of `add` and `remove`");
    let edit = patch.into_edit().ok_or_else(refusal)?;
    if edit.payload_len() > VALUE_LEN_MAX { Err(Misfit::SetTooLarge.into()) } else { Ok(Change::Edit(edit)) }
}

/// `None` if a condition failed.
pub(super) fn patched(written: &Written) -> Result<Option<Patched>, Refusal> {
    Ok(match written.edited {
        Some(Edited::Number(value)) => Some(Patched::Counter { value }),
        Some(Edited::Members { added, removed, count }) => Some(Patched::Set { added, removed, count }),
        Some(Edited::Refused(misfit)) => return Err(misfit.into()),
        None => None,
    })
}

/// Add to a counter, or change a set
///
/// It is one write, which takes effect once however many clients edit the key. A set that loses its last member is deleted.
#[utoipa::path(patch, path = "/v1/keys/{key}", operation_id = "patch", tag = "records",
    params(KeyParam, ConditionParams, TryParams), request_body = Patch,
    responses(
        (status = 200, description = "Saved.", body = Patched, headers(("ETag" = String))),
        (status = 409, description = "The record is of another kind, or the sum would overflow. Nothing changed."),
        (status = 412, description = "A condition failed, and nothing changed."),
    ))]
pub(super) async fn patch(
    service: &Service,
    call: &Call,
    head: &Parts,
    body: &bytes::Bytes,
) -> Result<Response, Refusal> {
    let written = apply(service, call, head, change_of(parse_json(service, body).await?)?).await?;
    let reply = patched(&written).and_then(|it| it.ok_or_else(|| failure(&head.headers)));
    Ok((etag(written.version), reply.map(Json)).into_response())
}

/// Read a set
///
/// A missing key is an empty set. The pages hold every member that was there throughout.
#[utoipa::path(get, path = "/v1/sets/{key}", operation_id = "members", tag = "records",
    params(
        KeyParam,
        ConditionParams,
        ReadParams,
        ("after" = Option<String>, Query, description = "The last page's `next`: any bytes, percent-encoded. Leave it out at first."),
        ("limit" = Option<u32>, Query, minimum = 1, maximum = 10_000, description = "Defaults to 1,000."),
    ),
    responses(
        (status = 200, description = "One page.", body = SetPage, headers(("ETag" = String))),
        (status = 304, description = "`If-None-Match` names the set's version.", headers(("ETag" = String))),
        (status = 409, description = "The key holds a plain value."),
        (status = 412, description = "`If-Match` does not name the set's version."),
    ))]
pub(super) async fn members(
    State(service): Shared,
    Extension(deadline): Due,
    Extension(permit): Permitted,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, Refusal> {
    let (key, (after, limit)) = (key_of(&uri)?, parse_query(uri.query().unwrap_or_default())?);
    let conditions = Preconditions::parse(&headers)?;
    permit.check(&key)?;
    let (found, age) = ages::read(&service, (&headers, &conditions), &key, true, deadline).await?;
    let record = found.map(|(record, _)| record);
    if record.as_ref().is_some_and(|record| !record.is_set()) {
        return Ok((age, Refusal::from(Misfit::IsPlain)).into_response());
    }
    if let Some(record) = record.as_ref().filter(|it| it.value.len() >= FIRST_TURN_BYTES) {
        service.stand_back().await;
        record.is_sound().then_some(()).ok_or(Failure::Unavailable)?;
    }
    if let Some(barred) = conditions.bar_read(&headers, record.as_ref()) {
        return Ok((etag(record.map(|it| it.version)), age, barred).into_response());
    }
    let (version, value) = record.map_or_else(Default::default, |it| (Some(it.version), it.value));
    let mut rest = Members::each_in(&value).skip_while(|member| Some(*member) <= after.as_deref());
    let members = Vec::from_iter(rest.by_ref().take(limit).map(|member| Blob(value.slice_ref(member))));
    let next = rest.next().and(members.last().cloned());
    Ok((etag(version), age, Json(SetPage { members, count: Members::count_in(&value), next }))
        .into_response())
}

/// `Query` would replace the bytes of `after` that are not UTF-8.
fn parse_query(query: &str) -> Result<(Option<Vec<u8>>, usize), Refusal> {
    let (mut after, mut limit) = (None, LIMIT_DEFAULT);
    for pair in query.split('&').filter(|pair| !pair.is_empty()) {
        match pair.split_once('=') {
            Some(("after", text)) if !has_stray_percent(text) => {
                after = Some(Cow::from(percent_decode_str(&text.replace('+', " "))).into_owned());
            }
            Some(("limit", "")) => {}
            Some(("limit", text)) if let Ok(count @ 1..=LIST_LIMIT_MAX) = text.parse() => {
                limit = count as usize
            }
            _ => {
                let rule = format!(
                    "the query takes `after`, percent-encoded, and a `limit` of 1 to {LIST_LIMIT_MAX}"
                );
                return Err(Refusal::bad_request(rule));
            }
        }
    }
    Ok((after, limit))
}
