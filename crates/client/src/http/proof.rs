//! The one place that decides whether a reply is a node's answer to a request. A proxy can make up any status and page,
//! and a cache can give an old reply whole.

use std::time::{Duration, SystemTime};

use hyper::header::{CONTENT_TYPE, RETRY_AFTER};
use hyper::http::response::Parts;
use hyper::{HeaderMap, StatusCode};
use ringkeep_json::Problem;
use ringkeep_json::receipt::{RECEIPT_HEADER, Receipt, crc};

use super::error::Foreign;

/// Also the wait after a 429 that names none.
const WAIT_MIN: Duration = Duration::from_secs(1);

/// What was sent.
pub struct Question<'a> {
    pub id: &'a str,
    pub body_len: usize,
    /// In seconds.
    pub max_age: u64,
}

fn text(headers: &HeaderMap, name: impl hyper::header::AsHeaderName) -> Option<&str> {
    headers.get(name)?.to_str().ok()
}

/// Returns the record's version, if the node gave one.
pub fn check(asked: &Question, head: &Parts, body: &[u8]) -> Result<Option<String>, Foreign> {
    let Some(receipt) = text(&head.headers, RECEIPT_HEADER) else {
        return Err(describe(asked, head, body));
    };
    match Receipt::parse(receipt) {
        Some(receipt) if receipt.request_id != asked.id => Err(Foreign::Cached),
        Some(receipt) if receipt.max_age > Some(asked.max_age) => Err(Foreign::MayBeOld),
        Some(Receipt { status, body_crc, version, .. }) if head.status == status && crc(body) == body_crc => {
            Ok(version.map(String::from))
        }
        _ => Err(Foreign::Altered),
    }
}

fn is_problem_of(status: StatusCode, body: &[u8]) -> bool {
    serde_json::from_slice(body).is_ok_and(|problem: Problem| status == problem.status)
}

fn describe(asked: &Question, head: &Parts, body: &[u8]) -> Foreign {
    let is_json = text(&head.headers, CONTENT_TYPE) == Some("application/json");
    let is_like_a_nodes = head.status.is_success() && is_json || is_problem_of(head.status, body);
    match (head.status, retry_after(&head.headers)) {
        (StatusCode::TOO_MANY_REQUESTS, wait) => Foreign::Wait(head.status, wait.unwrap_or(WAIT_MIN)),
        _ if is_like_a_nodes || body == b"alive\n" => Foreign::Unmarked,
        (StatusCode::PAYLOAD_TOO_LARGE, _) => Foreign::TooLarge(asked.body_len),
        (StatusCode::SERVICE_UNAVAILABLE, Some(wait)) => Foreign::Wait(head.status, wait),
        (status, _) => Foreign::Page(status),
    }
}

fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = text(headers, RETRY_AFTER)?;
    let until_date = || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    Some(text.parse().ok().map(Duration::from_secs).or_else(until_date).unwrap_or_default().max(WAIT_MIN))
}

#[test]
fn a_wait_is_read_in_either_form_and_is_never_nothing() {
    let wait =
        |text: &str| retry_after(&HeaderMap::from_iter([(RETRY_AFTER, text.parse().unwrap())])).unwrap();
    assert_eq!(wait("7").as_secs(), 7);
    let tomorrow = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(86_400));
    assert!((80_000..=86_400).contains(&wait(&tomorrow).as_secs()));
    assert_eq!(["0", "-1", "soon", "Sun, 06 Nov 1994 08:49:37 GMT"].map(wait), [WAIT_MIN; 4]);
}
