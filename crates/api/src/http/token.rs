//! What a client's own token may do.

use axum::extract::State;
use axum::{Extension, Json};
use ringkeep_core::{Failure, Request, Status};
use ringkeep_json::{Blob, Token};
use ringkeep_node::Deadline;

use super::refusal::Refusal;
use super::{Due, Permitted, Shared};
use crate::expected::expect;
use crate::permit::Right;
use crate::service::Service;

/// See what this token may do
#[utoipa::path(get, path = "/v1/token", operation_id = "token", tag = "operations",
    responses((status = 200, description = "Its name and its reach.", body = Token)))]
pub(super) async fn describe(
    State(service): Shared,
    Extension(deadline): Due,
    Extension(permit): Permitted,
) -> Result<Json<Token>, Refusal> {
    Ok(Json(Token {
        name: permit.name.as_deref().map(String::from),
        may_write: permit.right == Right::Write,
        prefixes: permit.prefixes.iter().map(|prefix| Blob(prefix.clone().into())).collect(),
        lineage: lineage(&service, deadline).await?,
    }))
}

pub(super) async fn lineage(service: &Service, deadline: Deadline) -> Result<String, Failure> {
    let lineage = match service.node.report().last_status.and_then(|status| status.lineage) {
        Some(lineage) => Some(lineage),
        None => expect::<Box<Status>>(service.node.call_by(Request::Inspect(None), deadline).await)?.lineage,
    };
    lineage.map(|lineage| lineage.to_string()).ok_or(Failure::Unavailable)
}
