//! One record at a time.

use std::borrow::Cow;

use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{AppendHeaders, IntoResponse, Response};
use bytes::Bytes;
use percent_encoding::percent_decode_str;
use ringkeep_core::{Change, Id, Misfit, Request, Version, Written};
use ringkeep_json::{KEY_ID_HEADER, RingId};

use super::ages;
use super::conditions::{Preconditions, failure};
use super::described::{ConditionParams, KeyParam, ReadParams, TryParams, ValueBytes};
use super::guard::Call;
use super::refusal::Refusal;
use super::tries::name_in;
use crate::permit::has_stray_percent;
use crate::service::{Service, check_key, write};

pub(super) const PATH: &str = "/v1/keys/";
/// Room for a get's own headers and the guard's.
const HEADER_COUNT: usize = 8;

pub(super) async fn serve(
    service: &Service,
    call: &Call,
    head: &Parts,
    body: &Bytes,
) -> Result<Response, Refusal> {
    match head.method {
        Method::GET | Method::HEAD => get(service, call, head).await,
        Method::PUT => put(service, call, head, body.clone()).await,
        Method::DELETE => delete(service, call, head).await,
        Method::PATCH => Box::pin(super::sets::patch(service, call, head, body)).await,
        _ => Ok(([(header::ALLOW, "GET,HEAD,PUT,PATCH,DELETE")], Refusal::bad_method()).into_response()),
    }
}

/// The key in a path such as `/v1/keys/{key}`.
pub(super) fn key_of(uri: &Uri) -> Result<Bytes, Refusal> {
    let encoded = uri.path().splitn(4, '/').nth(3).unwrap_or_default();
    if has_stray_percent(encoded) {
        return Err(Refusal::bad_request("the key has a stray %; write it as %25"));
    }
    valid_key(Cow::from(percent_decode_str(encoded)).into_owned().into())
}

/// A proxy may have tidied the path, as by merging its slashes.
pub(super) fn refuse_other_keys(head: &Parts) -> Result<(), Refusal> {
    let Some(meant) = head.headers.get(KEY_ID_HEADER) else { return Ok(()) };
    if key_of(&head.uri).is_ok_and(|key| *meant == String::from(RingId(Id::of_key(&key)))) {
        return Ok(());
    }
    Err(Refusal::new(
        StatusCode::BAD_REQUEST,
        "other_key",
        "the key in the path is not the one that was sent; have the proxy pass paths on unchanged, \
         as nginx does with no path after proxy_pass",
    ))
}

pub(super) fn valid_key(key: Bytes) -> Result<Bytes, Refusal> {
    match check_key(&key) {
        Ok(()) => Ok(key),
        Err(failure) if key.is_empty() => Err(Refusal::new(StatusCode::BAD_REQUEST, "key_length", failure)),
        Err(failure) => Err(failure.into()),
    }
}

pub(super) fn etag(version: Option<Version>) -> AppendHeaders<Option<(HeaderName, HeaderValue)>> {
    let quoted = |version| format!("\"{version}\"").try_into().expect("a version is printable");
    AppendHeaders(version.map(|version| (header::ETAG, quoted(version))))
}

pub(super) fn put_status(written: &Written) -> Result<StatusCode, Refusal> {
    super::sets::patched(written)?;
    match (written.applied, written.existed) {
        (false, _) => Err(Refusal::condition_failed()),
        (true, Some(false)) => Ok(StatusCode::CREATED),
        (true, _) => Ok(StatusCode::NO_CONTENT),
    }
}

/// Read a record
#[utoipa::path(get, path = "/v1/keys/{key}", operation_id = "get", tag = "records",
    params(KeyParam, ConditionParams, ReadParams),
    responses(
        (status = 200, description = "The value.", content_type = "application/octet-stream",
            body = inline(ValueBytes),
            headers(("ETag" = String))),
        (status = 304, description = "`If-None-Match` names the record's version.", headers(("ETag" = String))),
        (status = 404, description = "No record has this key."),
        (status = 409, description = "The key holds a set."),
        (status = 412, description = "`If-Match` does not name the record's version."),
    ))]
async fn get(service: &Service, call: &Call, head: &Parts) -> Result<Response, Refusal> {
    let (key, conditions) = (key_of(&head.uri)?, Preconditions::parse(&head.headers)?);
    call.permit.check(&key)?;
    let wants_value = head.method != Method::HEAD;
    let (found, age) =
        ages::read(service, (&head.headers, &conditions), &key, wants_value, call.deadline).await?;
    let Some((record, len)) = found else { return Ok((age, Refusal::no_such_key()).into_response()) };
    if record.version.is_of_a_set() {
        return Ok((etag(Some(record.version)), age, Refusal::from(Misfit::IsSet)).into_response());
    }
    let mut headers = HeaderMap::with_capacity(HEADER_COUNT);
    headers.extend(etag(Some(record.version)).0.into_iter().chain(age.0));
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("private, no-cache, no-transform"));
    Ok(if let Some(barred) = conditions.bar_read(&head.headers, Some(&record)) {
        (headers, barred).into_response()
    } else {
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
        headers.insert(header::CONTENT_LENGTH, len.into());
        let mut response = Response::new(record.value.into());
        *response.headers_mut() = headers;
        response
    })
}

/// Write a record
#[utoipa::path(put, path = "/v1/keys/{key}", operation_id = "put", tag = "records",
    params(KeyParam, ConditionParams, TryParams),
    request_body(description = "Up to 1 MiB of any bytes.", content((inline(ValueBytes) = "application/octet-stream"))),
    responses(
        (status = 201, description = "Saved, under a new key.", headers(("ETag" = String))),
        (status = 204, description = "Saved.", headers(("ETag" = String))),
        (status = 412, description = "A condition failed, and nothing was written."),
    ))]
async fn put(service: &Service, call: &Call, head: &Parts, value: Bytes) -> Result<Response, Refusal> {
    if head.headers.contains_key(header::CONTENT_RANGE) {
        return Err(Refusal::bad_request("a put replaces the whole value; send it without Content-Range"));
    }
    let written = apply(service, call, head, Change::Put(value)).await?;
    Ok((etag(written.version), put_status(&written).map_err(|_| failure(&head.headers))).into_response())
}

/// Delete a record
#[utoipa::path(delete, path = "/v1/keys/{key}", operation_id = "delete", tag = "records",
    params(KeyParam, ConditionParams, TryParams),
    responses(
        (status = 204, description = "The key is gone, or was never there."),
        (status = 412, description = "A condition failed, and nothing was deleted."),
    ))]
async fn delete(service: &Service, call: &Call, head: &Parts) -> Result<Response, Refusal> {
    let written = apply(service, call, head, Change::Delete).await?;
    Ok(match written.applied {
        true => StatusCode::NO_CONTENT.into_response(),
        false => (etag(written.version), failure(&head.headers)).into_response(),
    })
}

pub(super) async fn apply(
    service: &Service,
    call: &Call,
    head: &Parts,
    change: Change,
) -> Result<Written, Refusal> {
    let write = write(key_of(&head.uri)?, change, Preconditions::parse(&head.headers)?.all());
    let mut write = call.tries.tag(write, name_in(&head.headers)?)?;
    call.permit.sign(&mut write)?;
    Ok(service.call(Request::Write(write), call.deadline).await?)
}
