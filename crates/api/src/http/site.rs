//! What needs no token: the probes and the status page's files.

use std::sync::Arc;

use axum::Router;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::routing::get;
use serde::Deserialize;
use utoipa::IntoParams;

use super::Shared;
use super::refusal::Refusal;
use crate::service::Service;

const PAGE_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

macro_rules! asset {
    ($path:expr, $file:expr, $type:expr) => {
        ($path, concat!($type, "; charset=utf-8"), include_str!(concat!("../../page/", $file)))
    };
    ($file:expr, $type:expr) => {
        asset!(concat!("/page/", $file), $file, $type)
    };
}

const ASSETS: &[(&str, &str, &str)] = &[
    asset!("/", "index.html", "text/html"),
    asset!("style.css", "text/css"),
    asset!("icon.svg", "image/svg+xml"),
    asset!("main.js", "text/javascript"),
    asset!("api.js", "text/javascript"),
    asset!("copies.js", "text/javascript"),
    asset!("dom.js", "text/javascript"),
    asset!("probes.js", "text/javascript"),
    asset!("ring.js", "text/javascript"),
    asset!("traffic.js", "text/javascript"),
];

pub(super) fn is_public(path: &str) -> bool {
    matches!(path, "/healthz" | "/readyz") || is_file(path)
}

/// All replies with one of these share its bytes.
pub(super) fn is_file(path: &str) -> bool {
    path == "/openapi.json" || ASSETS.iter().any(|asset| asset.0 == path)
}

pub(super) fn routes() -> Router<Arc<Service>> {
    let probes = Router::new().route("/healthz", get(healthz)).route("/readyz", get(readyz));
    ASSETS.iter().fold(probes, |router, &(path, media_type, text)| {
        let headers = [(header::CONTENT_TYPE, media_type), (header::CONTENT_SECURITY_POLICY, PAGE_POLICY)];
        router.route(path, get((headers, text)))
    })
}

/// See that the process lives
#[utoipa::path(get, path = "/healthz", tag = "operations", security(()),
    responses((status = 200, description = "It does.", content_type = "text/plain", body = String)))]
pub(super) async fn healthz() -> &'static str {
    "alive\n"
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ReadyQuery {
    /// Ask only whether the node has joined and is running, and send nothing to the ring.
    #[serde(default)]
    local: bool,
}

/// See that the node takes requests, and reaches a quorum
#[utoipa::path(get, path = "/readyz", tag = "operations", security(()), params(ReadyQuery),
    responses((status = 200, description = "It does.", content_type = "text/plain", body = String)))]
pub(super) async fn readyz(
    State(service): Shared,
    query: Result<Query<ReadyQuery>, QueryRejection>,
) -> Result<&'static str, Refusal> {
    let is_local = query?.local;
    let detail = if !service.node.is_ready() {
        "this node takes no requests now; `ringkeep status` says why"
    } else if !is_local && !service.readiness.reaches_a_quorum(&service.node, &service.lookout).await {
        "this node reaches no range's quorum; check its network, and run `ringkeep check` on another node"
    } else if !is_local && service.node.is_catching_up() {
        "this node has been out of touch with the ring, and may refuse writes; ask again in a few seconds"
    } else {
        return Ok("ready\n");
    };
    Err(Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "not_ready", detail))
}
