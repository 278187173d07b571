//! What a read may allow and limit: the age of its answer, and its own time.

use std::ops::RangeInclusive;
use std::time::Duration;

use axum::http::{HeaderMap, HeaderName, HeaderValue, header};
use axum::response::AppendHeaders;
use bytes::Bytes;
use ringkeep_core::{Failure, MAX_AGE_MAX, Record, Request, Response};
use ringkeep_json::{MAX_AGE_HEADER, TIMEOUT_HEADER};
use ringkeep_node::Deadline;

use super::conditions::Preconditions;
use super::refusal::Refusal;
use crate::expected::{Dated, Measure};
use crate::service::{Service, TimeLimit};

const TIMEOUT_MS_MAX: u64 = 86_400_000;

fn number_in(
    headers: &HeaderMap,
    name: &str,
    unit: &str,
    range: RangeInclusive<u64>,
) -> Result<Option<u64>, Refusal> {
    let mut lines = headers.get_all(name).iter();
    let Some(line) = lines.next() else { return Ok(None) };
    let digits = line
        .to_str()
        .ok()
        .filter(|it| it.bytes().all(|byte| byte.is_ascii_digit()) && lines.next().is_none());
    let number = digits.and_then(|it| it.parse().ok()).filter(|it| range.contains(it));
    let rule =
        || format!("{name} takes one whole number of {unit}, from {} to {}", range.start(), range.end());
    number.map(Some).ok_or_else(|| Refusal::bad_request(rule()))
}

/// `Cache-Control` would not do, since proxies add that to requests by themselves.
pub(super) fn max_age_in(headers: &HeaderMap) -> Result<Option<Duration>, Refusal> {
    Ok(number_in(headers, MAX_AGE_HEADER, "seconds", 0..=MAX_AGE_MAX.as_secs())?.map(Duration::from_secs))
}

/// A read's deadline, once the client has had its say.
pub(super) fn shorten(
    limit: TimeLimit,
    deadline: Deadline,
    headers: &HeaderMap,
) -> Result<Deadline, Refusal> {
    let timeout = number_in(headers, TIMEOUT_HEADER, "milliseconds", 1..=TIMEOUT_MS_MAX)?;
    Ok(timeout.map_or(deadline, |ms| limit.cut_short(deadline, deadline.arrived + Duration::from_millis(ms))))
}

/// In seconds, rounded up.
pub(super) fn seconds_of(age: Option<Duration>) -> u64 {
    age.map_or(0, |age| age.as_micros().div_ceil(1_000_000) as u64)
}

pub(super) type AgeHeader = AppendHeaders<Option<(HeaderName, HeaderValue)>>;

pub(super) fn age_header(seconds: Option<u64>) -> AgeHeader {
    AppendHeaders(seconds.map(|seconds| (header::AGE, seconds.into())))
}

/// The record and its value's length. The value may be left empty, unless it is wanted.
type Found = Option<(Record, usize)>;

/// Reads a key as the request's headers allow.
///
/// To a request with a condition, a copy may only answer 304. So a client that sends its last ETag never goes back.
pub(super) async fn read(
    service: &Service,
    (headers, conditions): (&HeaderMap, &Preconditions),
    key: &Bytes,
    wants_value: bool,
    deadline: Deadline,
) -> Result<(Found, AgeHeader), Refusal> {
    let allowed = max_age_in(headers)?;
    let mut max_age = allowed.filter(|_| conditions.if_match.is_none()).unwrap_or_default();
    loop {
        let Dated(response, age) =
            service.call(Request::read(key.clone(), max_age, wants_value), deadline).await?;
        let found = found_in(response, key)?;
        let record = found.as_ref().map(|(record, _)| record);
        if age.is_none() || conditions.if_none_match.as_ref().is_none_or(|it| !it.holds(record)) {
            return Ok((found, age_header(allowed.map(|_| seconds_of(age)))));
        }
        max_age = Duration::ZERO;
    }
}

fn found_in(response: Response, key: &Bytes) -> Result<Found, Failure> {
    let measure = Measure::of(&response).ok_or(Failure::OutcomeUnknown)?;
    Ok(measure.map(|Measure { version, len }| match response {
        Response::Value(Some(record)) => (record, len),
        _ => (Record::new(key.clone(), Bytes::new(), version), len),
    }))
}
