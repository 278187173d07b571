//! Questions about the ring, and the operator's commands.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use ringkeep_core::rules::succession::count_hosts;
use ringkeep_core::{self as core, Failure, Id, Located, Request, Span};
use ringkeep_json::{
    Announced, Blob, Check, Doubts, Invitees, Location, Order, Outage, Peer, Peers, Process, Recover, Ring,
    RingId, Status,
};
use ringkeep_node::{Deadline, Report};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::described::KeyParam;
use super::keys::key_of;
use super::refusal::Refusal;
use super::refusal::parse_json;
use super::{Due, Shared};
use crate::check::Findings;
use crate::expected::expect;
use crate::service::Service;

/// Well within Prometheus's default timeout. A longer walk shows in a later scrape.
const SCRAPE_WALK_WAIT: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct StatusQuery {
    /// First reads some keys, to find ranges elsewhere that have no quorum. In an outage that takes a few seconds.
    #[serde(default)]
    probe: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct MetricsQuery {
    /// Adds the whole ring's figures, and walks the ring when they are old.
    #[serde(default)]
    ring: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct LocateQuery {
    /// With `fingers`, the lookup uses finger tables and successor lists alone.
    #[param(inline)]
    route: Option<Route>,
}

#[derive(Deserialize, PartialEq, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Route {
    Fingers,
    Fastest,
}

type MaybeQuery = Result<Query<LocateQuery>, QueryRejection>;
type MaybeId = Result<Path<RingId>, PathRejection>;

/// Find who holds a key
#[utoipa::path(get, path = "/v1/locate/{key}", tag = "ring", params(KeyParam, LocateQuery),
    responses((status = 200, description = "The key's owner and replicas.", body = Location)))]
pub(super) async fn locate_key(
    State(service): Shared,
    Extension(deadline): Due,
    uri: Uri,
    query: MaybeQuery,
) -> Result<Json<Location>, Refusal> {
    locate(&service, Id::of_key(&key_of(&uri)?), query, deadline).await
}

/// Find who holds an ID
#[utoipa::path(get, path = "/v1/ids/{id}", tag = "ring", params(("id" = RingId, Path), LocateQuery),
    responses((status = 200, description = "The ID's owner and replicas.", body = Location)))]
pub(super) async fn locate_id(
    State(service): Shared,
    Extension(deadline): Due,
    id: MaybeId,
    query: MaybeQuery,
) -> Result<Json<Location>, Refusal> {
    locate(&service, id?.0.0, query, deadline).await
}

async fn locate(
    service: &Service,
    id: Id,
    query: MaybeQuery,
    deadline: Deadline,
) -> Result<Json<Location>, Refusal> {
    let by_fingers = query?.route == Some(Route::Fingers);
    let located: Located = service.call(Request::Locate { id, by_fingers }, deadline).await?;
    Ok(Json(Location {
        key_id: RingId(id),
        owner: Peer::from(&located.owner),
        replicas: Peer::list(&located.replicas),
        hops: located.hops,
        range_start: RingId(located.predecessor),
    }))
}

async fn walk(service: &Service) -> Result<Arc<Findings>, Failure> {
    service.checker.walk(&service.node).await.inspect(|findings| service.lookout.note_check(&findings.check))
}

/// This node's state. With a failed disk that is the last one seen, and the report says what is wrong.
async fn own_status(service: &Service) -> (Result<core::Status, Failure>, Report) {
    let fresh = expect::<Box<core::Status>>(service.node.call(Request::Inspect(None)).await);
    let mut report = service.node.report();
    let status = fresh.map(|status| *status).or_else(|failure| {
        let mut stale = report.last_status.take().ok_or(failure)?;
        stale.ready = service.node.is_ready();
        stale.ranges.iter_mut().for_each(|range| range.settled = false);
        Ok(stale)
    });
    (status, report)
}

fn describe(service: &Service, status: &core::Status, report: &Report) -> Status {
    let mut described = Status::from(status);
    // Between two boots the protocol knows nothing of a leave.
    described.leave_waits |= report.is_leaving && !status.leaving;
    described.leaving |= report.is_leaving;
    let outage = service.lookout.outage().filter(|_| status.ready);
    // The node's own ranges say more.
    let is_told = status.ranges.iter().any(|range| range.phase == core::RangePhase::NoQuorum);
    let news = outage.filter(|outage| *outage == Outage::CutOff || !is_told);
    // Its network is not at fault then.
    let news = news.filter(|_| !report.is_turned_away);
    described.problems.retain(|problem| !report.is_turned_away || problem != ringkeep_json::NOT_READY);
    described.problems.splice(..0, news.map(|outage| outage.problem().into()));
    described.problems.splice(..0, report.problems.iter().cloned());
    let process = described.process.insert(Process {
        version: report.version.to_owned(),
        uptime_seconds: report.uptime.as_secs(),
        gateway: report.gateway || report.relaying.is_waiting,
        relaying: (&report.relaying).into(),
        disk_bytes: report.disk_bytes,
        disk_free_bytes: report.disk_free_bytes,
        disk_cap_bytes: report.disk_cap,
        upload_cap_bytes_per_second: report.upload_cap,
        sent_bytes_per_second: Some(report.send_rate),
        month_sent_bytes: Some(report.month_bytes_sent),
        traffic_cap_bytes: report.traffic_cap,
        outage,
        has_left: Some(report.has_left),
        has_authority_key: report.has_authority_key,
        awaiting_switch: report.awaited_protections().map(String::from).collect(),
    });
    let (relaying, traffic) = (&mut process.relaying, report.traffic);
    relaying.advice.clone_from(&report.port_advice);
    (relaying.relayed_bytes, relaying.forwarded_bytes, relaying.shed_bytes) =
        (traffic.relayed_bytes_sent, traffic.forwarded_bytes, traffic.shed_bytes);
    described
}

/// Describe this node
#[utoipa::path(get, path = "/v1/status", tag = "ring", params(StatusQuery),
    responses((status = 200, description = "Its neighbours, ranges and problems.", body = Status)))]
pub(super) async fn status(
    State(service): Shared,
    query: Result<Query<StatusQuery>, QueryRejection>,
) -> Result<Json<Status>, Refusal> {
    if query.map_err(Refusal::bad_request)?.probe {
        let _ = tokio::time::timeout(service.node.deadline() / 2, service.lookout.look()).await;
    }
    described(&service).await.map(Json)
}

async fn described(service: &Service) -> Result<Status, Refusal> {
    match own_status(service).await {
        (Ok(status), report) => {
            let has_lost_many = status.lost_count as usize >= core::majority(status.replicas.into());
            if has_lost_many && 4 * status.lost_count > status.known_peers
                || service.lookout.outage().is_some()
            {
                service.lookout.look_soon();
            }
            Ok(describe(service, &status, &report))
        }
        (Err(failure), report) if report.problems.is_empty() => Err(failure.into()),
        (Err(_), report) => {
            Err(Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "not_ready", report.problems.join(" ")))
        }
    }
}

/// List the peers that this node knows
#[utoipa::path(get, path = "/v1/peers", tag = "ring",
    responses((status = 200, description = "With a full peer table, the whole ring.", body = Peers)))]
pub(super) async fn peers(State(service): Shared) -> Json<Peers> {
    let peers = service.node.known_peers().await;
    Json(Peers { hosts: count_hosts(peers.iter()) as u64, peers: Peer::list(&peers) })
}

/// Describe another node
#[utoipa::path(get, path = "/v1/peers/{id}/status", tag = "ring", params(("id" = RingId, Path)),
    responses(
        (status = 200, description = "What that node says of itself.", body = Status),
        (status = 404, description = "No live node has this ID."),
    ))]
pub(super) async fn peer_status(
    State(service): Shared,
    Extension(deadline): Due,
    id: MaybeId,
) -> Result<Json<Status>, Refusal> {
    let Path(RingId(id)) = id?;
    let Located { owner, .. } = service.call(Request::Locate { id, by_fingers: false }, deadline).await?;
    if owner.id() != id {
        let detail = "no live node has this ID; /v1/peers lists those that this node knows";
        return Err(Refusal::new(StatusCode::NOT_FOUND, "no_such_node", detail));
    }
    let status: Box<core::Status> = service.call(Request::Inspect(Some(owner.contact)), deadline).await?;
    Ok(Json(Status::from(&*status)))
}

/// Check the whole ring
///
/// Asks every node for its state. One walk runs at a time, and those who wait share the next.
#[utoipa::path(get, path = "/v1/check", tag = "ring",
    responses((status = 200, description = "What the walk found, good or bad.", body = Check)))]
pub(super) async fn check(State(service): Shared) -> Result<Json<Check>, Refusal> {
    Ok(Json(walk(&service).await?.check.clone()))
}

/// Sum up the whole ring
///
/// Walks it as the check does.
#[utoipa::path(get, path = "/v1/ring", tag = "ring",
    responses((status = 200, description = "Versions, space, ranges at risk, rates and more.", body = Ring)))]
pub(super) async fn ring(State(service): Shared) -> Result<Json<Ring>, Refusal> {
    Ok(Json(walk(&service).await?.ring.clone()))
}

/// List who joined with each invitation
///
/// Walks the ring as the check does.
#[utoipa::path(get, path = "/v1/invitations", tag = "ring",
    responses((status = 200, description = "The nodes and gateways of each invitation.", body = Vec<Invitees>)))]
pub(super) async fn invitations(State(service): Shared) -> Result<Json<Vec<Invitees>>, Refusal> {
    Ok(Json(walk(&service).await?.invitees.clone()))
}

/// Leave the ring
#[utoipa::path(post, path = "/v1/leave", tag = "operations",
    responses(
        (status = 202, description = "The handover has begun. The node exits when it is done.", body = Status),
        (status = 409, description = "The node cannot leave now."),
    ))]
pub(super) async fn leave(State(service): Shared) -> Result<(StatusCode, Json<Status>), Refusal> {
    // Read first, since a node that holds little may be gone a moment later.
    let before = described(&service).await?;
    if let Some(reason) = before.reason_to_stay() {
        return Err(Refusal::new(StatusCode::CONFLICT, "cannot_leave", reason));
    }
    service.node.leave().await.map_err(|error| Refusal::new(StatusCode::CONFLICT, "cannot_leave", error))?;
    Ok((StatusCode::ACCEPTED, Json(Status { leaving: true, leave_waits: true, ..before })))
}

/// Recover a span that has lost its quorum
#[utoipa::path(post, path = "/v1/recover", tag = "operations", request_body = Recover,
    responses((status = 202, description = "The order was taken. `/v1/check` shows what comes of it."),
        (status = 200, description = "Nothing was changed, as these keys are in doubt.", body = Doubts)))]
pub(super) async fn recover(State(service): Shared, body: Bytes) -> Result<Response, Refusal> {
    let Recover { first, last, intact, order } = parse_json(&service, &body).await?;
    if first > last {
        return Err(Refusal::bad_request("`first` is after `last`; recover a range that wraps as two spans"));
    }
    Ok(match service.node.recover(Span::new(first.0, last.0), intact, order.0.into()).await? {
        None => StatusCode::ACCEPTED.into_response(),
        Some(core::Doubts { count, deleted, keys }) => {
            let keys = keys.into_iter().map(|key| Blob(Vec::from(key).into())).collect();
            Json(Doubts { count, deleted, keys }).into_response()
        }
    })
}

/// Spread an order that the authority signed
#[utoipa::path(post, path = "/v1/announce", tag = "operations", request_body = Order,
    responses((status = 200, description = "This node has saved it.", body = Announced)))]
pub(super) async fn announce(
    State(service): Shared,
    Extension(deadline): Due,
    body: Bytes,
) -> Result<Json<Announced>, Refusal> {
    let Order { order, now } = parse_json(&service, &body).await?;
    service.node.announce(&order.0, now, deadline).await?;
    Ok(Json(Announced { confirmed: true, stored: true }))
}

/// List the orders that have been announced
#[utoipa::path(get, path = "/v1/notices", tag = "operations",
    responses((status = 200, description = "Each as the authority signed it.", body = Vec<Object>)))]
pub(super) async fn notices(State(service): Shared) -> Result<impl IntoResponse, Refusal> {
    Ok(Json(service.node.notices().await?))
}

/// Read the metrics
#[utoipa::path(get, path = "/metrics", tag = "operations", params(MetricsQuery),
    responses((status = 200, description = "Prometheus text.", content_type = "text/plain", body = String)))]
pub(super) async fn metrics(
    State(service): Shared,
    query: Result<Query<MetricsQuery>, QueryRejection>,
) -> Result<impl IntoResponse, Refusal> {
    let Query(query) = query.map_err(Refusal::bad_request)?;
    if query.ring && service.checker.is_walk_due() {
        let service = service.clone();
        let walk = tokio::spawn(async move { drop(walk(&service).await) });
        let _ = tokio::time::timeout(SCRAPE_WALK_WAIT, walk).await;
    }
    let findings = service.checker.latest().filter(|_| query.ring);
    let (status, report) = own_status(&service).await;
    let status = status.ok();
    let problems = status
        .as_ref()
        .map_or(report.problems.len(), |status| describe(&service, status, &report).problems.len());
    let text =
        service.metrics.render(status.as_ref(), &report, problems, service.pool.lent(), findings.as_deref());
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}
