//! `POST /v1/erase`.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use ringkeep_core::{Erasure, ErasureState, Id, Request, Status};
use ringkeep_json::{Blob, Erase, Erased};

use super::Shared;
use super::refusal::{Refusal, parse_json};
use crate::check;
use crate::expected::{Measure, expect};
use crate::service::{Service, check_key};

const MEASURES_AT_ONCE: usize = 256;

/// Those that have a record, and those that have none.
async fn sort_out(service: &Service, keys: Vec<Blob>) -> Result<(Vec<Blob>, Vec<Blob>), Refusal> {
    let measure =
        async |key: Bytes| expect::<Option<Measure>>(service.node.call(Request::Measure { key }).await);
    let measures = Vec::from_iter(keys.iter().map(|key| key.0.clone()));
    let found: Vec<_> = stream::iter(measures).map(measure).buffered(MEASURES_AT_ONCE).try_collect().await?;
    let mut found = found.into_iter();
    Ok(keys.into_iter().partition(|_| found.next().flatten().is_some()))
}

/// Erase deleted keys' values now
///
/// Every node and gateway removes them from its files and caches, from set-aside records and from damaged stores. It
/// deletes no record, so it is safe to send again. It may take minutes.
#[utoipa::path(post, path = "/v1/erase", tag = "operations", request_body = Erase,
    responses(
        (status = 200, description = "Who is done, and who is not.", body = Erased),
        (status = 409, description = "The ring does not yet require 0.5.0."),
    ))]
pub(super) async fn erase(State(service): Shared, body: Bytes) -> Result<Json<Erased>, Refusal> {
    let Erase { keys } = parse_json(&service, &body).await?;
    if keys.len() > Erase::KEYS_MAX {
        let detail = format!("erase at most {} keys at a time", Erase::KEYS_MAX);
        return Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", detail));
    }
    keys.iter().try_for_each(|key| check_key(&key.0))?;
    let node = &service.node;
    if node.report().awaits(ringkeep_core::Release::SWITCH) {
        let detail = "erasing needs every node to run 0.5.0; run `ringkeep require-version 0.5.0` first";
        return Err(Refusal::new(StatusCode::CONFLICT, "mixed_ring", detail));
    }
    // An order for nothing shows whether this node may give one.
    let own = expect::<Box<Status>>(node.call(Request::Inspect(None)).await)?.me.contact;
    let nothing = Erasure { number: 0, ids: Vec::new(), is_of_memory: true };
    expect::<ErasureState>(node.call(Request::Erase(own, nothing)).await)?;

    let (mut present, absent) = sort_out(&service, keys).await?;
    if absent.is_empty() {
        return Ok(Json(Erased { present, ..Erased::default() }));
    }
    let ids = absent.iter().map(|key| Id::of_key(&key.0)).collect();
    let find_present =
        async { sort_out(&service, absent).await.map(|(present, _)| present).unwrap_or_default() };
    let mut erased = check::erase(node, own, ids, &node.shut_out_nodes().await?, find_present).await?;
    present.append(&mut erased.present);
    Ok(Json(Erased { present, ..erased }))
}
