//! Errors as `application/problem+json`.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use ringkeep_core::Failure;
use ringkeep_node::OrderError;
use serde::de::DeserializeOwned;

use crate::json::Problem;

pub(super) const MEDIA_TYPE: &str = "application/problem+json";
/// A parser's complaint may quote its whole input.
const DETAIL_MAX: usize = 400;

impl Problem {
    pub(super) fn new(status: StatusCode, code: &str, detail: impl ToString) -> Problem {
        Problem {
            status: status.as_u16(),
            title: status.canonical_reason().unwrap_or_default().to_owned(),
            detail: detail.to_string().chars().take(DETAIL_MAX).collect(),
            code: code.to_owned(),
        }
    }

    pub(super) fn bad_request(detail: impl ToString) -> Problem {
        Problem::new(StatusCode::BAD_REQUEST, "bad_request", detail)
    }

    pub(super) fn no_such_key() -> Problem {
        Problem::new(StatusCode::NOT_FOUND, "no_such_key", "no record has this key")
    }

    pub(super) fn condition_failed() -> Problem {
        let detail = "the record is not as the condition requires; read it again";
        Problem::new(StatusCode::PRECONDITION_FAILED, "condition_failed", detail)
    }
}

pub(super) fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    serde_json::from_slice(body)
        .map_err(|error| Problem::bad_request(format!("the body is not valid: {error}")))
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Problem {
        let not_applied = StatusCode::SERVICE_UNAVAILABLE;
        let (status, code) = match failure {
            Failure::KeyLength => (StatusCode::URI_TOO_LONG, "key_length"),
            Failure::ValueLength => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Failure::NotJoined => (not_applied, "not_joined"),
            Failure::TooFewHosts => (not_applied, "too_few_hosts"),
            Failure::Overloaded => (not_applied, "overloaded"),
            Failure::Unavailable => (not_applied, "unavailable"),
            Failure::NoRoom => (not_applied, "no_room"),
            Failure::Stopping => (not_applied, "stopping"),
            Failure::OutcomeUnknown => (StatusCode::GATEWAY_TIMEOUT, "outcome_unknown"),
        };
        Problem::new(status, code, failure)
    }
}

impl From<OrderError> for Problem {
    fn from(error: OrderError) -> Problem {
        match error {
            OrderError::Failed(failure) => failure.into(),
            refusal => Problem::new(StatusCode::FORBIDDEN, "bad_order", refusal),
        }
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Problem {
        Problem::bad_request(rejection.body_text())
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Problem {
        Problem::bad_request(rejection.body_text())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let mut response = (status, [(header::CONTENT_TYPE, MEDIA_TYPE)], Json(self)).into_response();
        let (name, value) = match status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer realm=\"ringkeep\""),
            StatusCode::SERVICE_UNAVAILABLE => (header::RETRY_AFTER, "1"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}
