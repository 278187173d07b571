//! Errors as `application/problem+json`.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use ringkeep_core::{Failure, TagRefusal};
use ringkeep_json::tries::{CANNOT_TELL, NO_TRAILS};
use ringkeep_json::{Problem, SLOW_LINE};
use ringkeep_node::OrderError;
use serde::de::DeserializeOwned;

use crate::service::Service;

/// A longer body of tiny members would hold up the thread that serves every client.
const PARSED_IN_PLACE_MAX: usize = 256 << 10;

use crate::permit::Confined;

pub(super) const MEDIA_TYPE: &str = "application/problem+json";
/// A parser's complaint may quote its whole input.
const DETAIL_MAX: usize = 400;

/// A [`Problem`] on its way to being the reply.
#[derive(Clone)]
pub(super) struct Refusal(pub Problem);

impl Refusal {
    pub(super) fn new(status: StatusCode, code: &str, detail: impl ToString) -> Refusal {
        Refusal(Problem {
            status: status.as_u16(),
            title: status.canonical_reason().unwrap_or_default().to_owned(),
            detail: detail.to_string().chars().take(DETAIL_MAX).collect(),
            code: code.to_owned(),
        })
    }

    pub(super) fn bad_method() -> Refusal {
        Refusal::new(StatusCode::METHOD_NOT_ALLOWED, "bad_method", "use a method from the Allow header")
    }

    pub(super) fn bad_request(detail: impl ToString) -> Refusal {
        Refusal::new(StatusCode::BAD_REQUEST, "bad_request", detail)
    }

    pub(super) fn no_such_key() -> Refusal {
        Refusal::new(StatusCode::NOT_FOUND, "no_such_key", "no record has this key")
    }

    pub(super) fn condition_failed() -> Refusal {
        let detail = "the record is not as the condition requires; read it again";
        Refusal::new(StatusCode::PRECONDITION_FAILED, "condition_failed", detail)
    }
}

pub(super) async fn parse_json<T: DeserializeOwned + Send + 'static>(
    service: &Service,
    body: &Bytes,
) -> Result<T, Refusal> {
    let (is_long, body) = (body.len() > PARSED_IN_PLACE_MAX, body.clone());
    let parse = move || serde_json::from_slice(&body);
    let parsed = if is_long { service.work_aside(parse).await } else { parse() };
    parsed.map_err(|error| Refusal::bad_request(format!("the body is not valid: {error}")))
}

impl From<Failure> for Refusal {
    fn from(failure: Failure) -> Refusal {
        let not_applied = StatusCode::SERVICE_UNAVAILABLE;
        let (status, code) = match failure {
            Failure::KeyLength => (StatusCode::URI_TOO_LONG, "key_length"),
            Failure::ValueLength => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Failure::NotJoined => (not_applied, "not_joined"),
            Failure::TooFewHosts => (not_applied, "too_few_hosts"),
            Failure::Overloaded(_) => (not_applied, "overloaded"),
            Failure::Overdue => (not_applied, "overdue"),
            Failure::Unavailable => (not_applied, "unavailable"),
            Failure::SlowLine => (not_applied, SLOW_LINE),
            Failure::NoRoom => (not_applied, "no_room"),
            Failure::ReadOnly => (StatusCode::FORBIDDEN, "read_only"),
            Failure::Stopping => (not_applied, "stopping"),
            Failure::OutcomeUnknown => (StatusCode::GATEWAY_TIMEOUT, "outcome_unknown"),
            Failure::Tag(TagRefusal::Reused) => (StatusCode::UNPROCESSABLE_ENTITY, "idempotency_key_reused"),
            Failure::Tag(TagRefusal::CannotTell) => (not_applied, CANNOT_TELL),
            Failure::Tag(TagRefusal::NoTrails) => (StatusCode::NOT_IMPLEMENTED, NO_TRAILS),
        };
        Refusal::new(status, code, failure)
    }
}

impl From<OrderError> for Refusal {
    fn from(error: OrderError) -> Refusal {
        match error {
            OrderError::Failed(failure) => failure.into(),
            OrderError::OutOfTouch(_) => Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", error),
            OrderError::Undecided | OrderError::Unsaved => {
                Refusal::new(StatusCode::GATEWAY_TIMEOUT, "outcome_unknown", error)
            }
            OrderError::RangeChanged => Refusal::new(StatusCode::CONFLICT, "range_changed", error),
            OrderError::Unconfirmed => Refusal::new(StatusCode::GATEWAY_TIMEOUT, "unconfirmed", error),
            OrderError::NotStored(_) => Refusal::new(StatusCode::GATEWAY_TIMEOUT, "not_stored", error),
            OrderError::NoticesDiffer => Refusal::new(StatusCode::CONFLICT, "notices_differ", error),
            OrderError::MixedRing => Refusal::new(StatusCode::CONFLICT, "mixed_ring", error),
            refusal => Refusal::new(StatusCode::FORBIDDEN, "bad_order", refusal),
        }
    }
}

impl From<QueryRejection> for Refusal {
    fn from(rejection: QueryRejection) -> Refusal {
        Refusal::bad_request(rejection.body_text())
    }
}

impl From<PathRejection> for Refusal {
    fn from(rejection: PathRejection) -> Refusal {
        Refusal::bad_request(rejection.body_text())
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let mut response = (status, [(header::CONTENT_TYPE, MEDIA_TYPE)], Json(&self.0)).into_response();
        let is_lasting = self.0.code == SLOW_LINE;
        // The guard has the last word on a handler's refusal.
        response.extensions_mut().insert(self);
        let (name, value) = match status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer realm=\"ringkeep\""),
            StatusCode::SERVICE_UNAVAILABLE if !is_lasting => (header::RETRY_AFTER, "1"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

impl From<Confined> for Refusal {
    fn from(confined: Confined) -> Refusal {
        Refusal::new(StatusCode::FORBIDDEN, "confined", confined)
    }
}
