//! What every request must pass: its origin, its token, and the bounds on its body and its reply.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use axum::body::{Body, HttpBody};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, Request, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::service::Service as _;
use ringkeep_core::{Failure, Gate, VALUE_LEN_MAX};
use ringkeep_json::fence::UNTIL_HEADER;
use ringkeep_json::tries::IDEMPOTENCY_KEY_HEADER;
use ringkeep_json::{BATCH_BODY_MAX, BATCH_ITEMS_MAX, LINEAGE_HEADER};
use ringkeep_node::{Deadline, Moment};
use tokio::time::timeout;

use super::inbound::Inbound;
use super::refusal::Refusal;
use super::tries::{self, Past, Tries};
use super::{Port, ages, keys, receipts, site, token};
use crate::access::Tokens;
use crate::arrival::Dated;
use crate::listener::Activity;
use crate::memory::{ALLOWANCE, Lease};
use crate::metrics::Operation;
use crate::permit::{Permit, Right};

/// Unless a handler says otherwise, a browser may not run, embed or keep a reply.
static SAFE_HEADERS: [(HeaderName, HeaderValue); 4] = [
    (header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
    (header::CONTENT_SECURITY_POLICY, HeaderValue::from_static("default-src 'none'; sandbox")),
    (HeaderName::from_static("cross-origin-resource-policy"), HeaderValue::from_static("same-origin")),
    (header::CACHE_CONTROL, HeaderValue::from_static("no-store")),
];

/// What is known of a connection.
pub(super) struct Caller {
    pub activity: Activity,
    pub arrival: Dated,
    pub is_owner: bool,
    /// How many of its requests wait for the ring.
    pub busy: AtomicUsize,
}

pub(super) async fn handle(
    port: &Port,
    caller: &Caller,
    lease: Lease,
    request: Request<Inbound>,
    had_fragment: bool,
) -> Response {
    let wants_clock = request.headers().contains_key(UNTIL_HEADER) || request.uri().path() == "/healthz";
    let lineage = request.headers().get(LINEAGE_HEADER).cloned();
    let (receipt, version) = (receipts::Wanted::by(&request), request.version());
    let is_keyed = request.headers().contains_key(IDEMPOTENCY_KEY_HEADER);
    let mut past = (right_needed(request.method(), request.uri().path()) == Right::Write).then(|| {
        let arrived = request.body().date_of_headers(&caller.arrival);
        Past::of(request.headers(), writes_many(request.uri().path()), arrived)
    });
    let passed = pass(port, caller, lease, request, had_fragment, past.as_mut()).await;
    let is_refused = passed.as_ref().map_or_else(|Refusal(it)| it.status, |it| it.status().as_u16()) == 503;
    let mut response = passed.unwrap_or_else(|refusal| match past {
        Some(past) => past.judge(refusal, &port.service.node).into_response(),
        None => refusal.into_response(),
    });
    if wants_clock || is_keyed {
        tries::tell_life(response.headers_mut());
    }
    if wants_clock {
        port.clock.tell(
            port.service.node.deadline(),
            port.service.node.witness_changes(),
            response.headers_mut(),
        );
    }
    if let Some(lineage) = lineage.filter(|_| response.status() != StatusCode::MISDIRECTED_REQUEST) {
        response.headers_mut().insert(LINEAGE_HEADER, lineage);
    }
    // A connection that has fallen behind begins no more writes, so its client should start afresh.
    let is_behind = is_refused && caller.arrival.behind_since().is_some();
    // A value with no length must not be read as requests.
    if is_behind
        || had_fragment
        || response.status() == StatusCode::LENGTH_REQUIRED && version < Version::HTTP_2
    {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    for (name, value) in &SAFE_HEADERS {
        response.headers_mut().entry(name).or_insert_with(|| value.clone());
    }
    match receipt {
        Some(receipt) => Box::pin(receipt.add_to(response)).await,
        None => response,
    }
}

async fn pass(
    port: &Port,
    caller: &Caller,
    mut lease: Lease,
    request: Request<Inbound>,
    had_fragment: bool,
    mut past: Option<&mut Past>,
) -> Result<Response, Refusal> {
    let (head, body) = request.into_parts();
    let checked = check(port, caller, &mut lease, &head, body, had_fragment, past.as_deref_mut()).await;
    let (call, body) = checked.inspect_err(|Refusal(problem)| {
        if problem.status == StatusCode::SERVICE_UNAVAILABLE {
            let body = past.and_then(|it| it.body.as_deref()).unwrap_or_default();
            count_refusal(port, &head.method, head.uri.path(), body);
        }
    })?;
    let needs = right_needed(&head.method, head.uri.path());
    let _busy = (needs > Right::None).then(|| Busy::begin(caller));
    // The replies to writes are small, and must not be turned into "not applied".
    match needs {
        Right::Read => read(port, caller, &call, &head, &body, lease).await,
        _ => route(port, caller, &call, &head, &body).await,
    }
}

/// Lasts while a request waits for the ring.
struct Busy<'a>(&'a Caller);

impl Busy<'_> {
    fn begin(caller: &Caller) -> Busy<'_> {
        if caller.busy.fetch_add(1, Relaxed) == 0 {
            caller.activity.set_busy(true);
        }
        Busy(caller)
    }
}

impl Drop for Busy<'_> {
    fn drop(&mut self) {
        if self.0.busy.fetch_sub(1, Relaxed) == 1 {
            self.0.activity.set_busy(false);
        }
    }
}

/// Handlers count the requests that reach them. A batch whose body has not been read counts as one key.
pub(super) fn count_refusal(port: &Port, method: &Method, path: &str, body: &[u8]) {
    #[derive(serde::Deserialize)]
    struct Batch {
        #[serde(alias = "keys")]
        records: Vec<serde::de::IgnoredAny>,
    }
    let items = || serde_json::from_slice(body).map_or(1, |it: Batch| it.records.len().min(BATCH_ITEMS_MAX));
    let (operation, count) = match path {
        "/v1/batch/get" => (Operation::Get, items()),
        "/v1/batch/put" | "/v1/batch/patch" => (Operation::Put, items()),
        "/v1/batch/delete" => (Operation::Delete, items()),
        "/v1/keys" | "/v1/list" => (Operation::Scan, 1),
        _ if !path.starts_with(keys::PATH) && !path.starts_with(super::sets::PATH) => return,
        _ if method.is_safe() => (Operation::Get, 1),
        _ if method == Method::DELETE => (Operation::Delete, 1),
        _ => (Operation::Put, 1),
    };
    port.service.metrics.count_refused(operation, count);
}

/// Returns the body too.
async fn check(
    port: &Port,
    caller: &Caller,
    lease: &mut Lease,
    head: &Parts,
    body: Inbound,
    had_fragment: bool,
    past: Option<&mut Past>,
) -> Result<(Call, Bytes), Refusal> {
    refuse_unclear_host(head)?;
    let needs = right_needed(&head.method, head.uri.path());
    let admit = || admit(port, caller, head, needs).inspect_err(|_| port.service.metrics.denied.inc());
    let admitted = admit();
    let token = || port.service.credentials.get().tokens.digest_of(token_in(&head.headers));
    let first_copy = match needs {
        Right::Write => port.clock.refuse_second_copy(&head.headers, token, admitted.is_ok()),
        _ => Ok(()),
    };
    if let Err(refusal) = admitted {
        return Err(first_copy.err().unwrap_or(refusal));
    }
    if needs > Right::None {
        caller.activity.note_admitted();
    }
    refuse_unread_parts(head, had_fragment)?;

    let (limit, arrival) = (port.service.http_limit, &caller.arrival);
    let read_whole = match head.method {
        _ if needs == Right::None || body.has_ended() => Ok((Bytes::new(), body.date_of_headers(arrival))),
        ref method => {
            let max =
                if matches!(*method, Method::POST | Method::PATCH) { BATCH_BODY_MAX } else { VALUE_LEN_MAX };
            Box::pin(body.read(max, lease, arrival, limit.wait_max())).await
        }
    };
    // After the body, or the connection would close. Before any refusal that another copy of the write might not meet.
    first_copy?;
    let (body, arrived) = read_whole?;
    if let Some(past) = past {
        past.body = Some(body.clone());
    }
    receipts::refuse_altered(head, &body)?;
    // A read that is late undoes nothing, so its time starts now.
    let deadline = limit.counted_from(if needs == Right::Write { arrived } else { Moment::now() });
    let fence = if needs == Right::None { None } else { port.clock.limit_in(&head.headers)? };
    let until = fence.map(|fence| fence.until);
    let deadline = fence.map_or(deadline, |fence| Deadline {
        timed_from: deadline.arrived.min(fence.read_after),
        ..limit.cut_short(deadline, fence.until)
    });
    let deadline =
        if needs == Right::Read { ages::shorten(limit, deadline, &head.headers)? } else { deadline };
    let tries = Tries::of(&head.headers, deadline, until)?;
    if let Some(meant) = head.headers.get(LINEAGE_HEADER).filter(|_| needs > Right::None) {
        Box::pin(refuse_other_rings(port, meant, deadline)).await?;
    }
    if head.method == Method::DELETE && !body.is_empty() {
        return Err(Refusal::bad_request("a delete takes no body; send its condition as If-Match"));
    }
    // Its token may have been withdrawn while its body came.
    let permit = admit()?;
    if needs == Right::Write && deadline.is_too_late() {
        return Err(Failure::Overdue.into());
    }
    Ok((Call { permit, deadline, tries }, body))
}

/// An address may come to lead to another ring while a command runs, as when a balancer stands before two.
async fn refuse_other_rings(port: &Port, meant: &HeaderValue, deadline: Deadline) -> Result<(), Refusal> {
    if *meant != token::lineage(&port.service, deadline).await? {
        let detail = "this node is in another ring than the one that the request is meant for";
        return Err(Refusal::new(StatusCode::MISDIRECTED_REQUEST, "other_ring", detail));
    }
    Ok(())
}

fn refuse_unclear_host(head: &Parts) -> Result<(), Refusal> {
    match head.headers.get_all(header::HOST).iter().count() {
        1 if host_of(head) == head.headers.get(header::HOST).map(HeaderValue::as_bytes) => Ok(()),
        0 if head.version < Version::HTTP_11 || host_of(head).is_some() => Ok(()),
        _ => Err(Refusal::bad_request("send exactly one Host header")),
    }
}

fn host_of(head: &Parts) -> Option<&[u8]> {
    let authority = head.uri.authority().filter(|_| head.version == Version::HTTP_2);
    authority.map(|it| it.as_str().as_bytes()).or_else(|| Some(head.headers.get(header::HOST)?.as_bytes()))
}

/// HTTP/1.1 gives such a put an empty value, but its sender may only have forgotten the length, or the value. In
/// HTTP/2, a proxy may end the stream of an upload that broke off as if it were whole.
fn refuse_put_with_no_length(head: &Parts) -> Result<(), Refusal> {
    // The HTTP/2 library takes a blank length for 0.
    let states = |name| head.headers.get(name).is_some_and(|value| !value.is_empty());
    let has_length = states(header::CONTENT_LENGTH) || states(header::TRANSFER_ENCODING);
    if head.method == Method::PUT && !has_length {
        let detail = "send the value with its Content-Length, which is 0 for an empty one";
        return Err(Refusal::new(StatusCode::LENGTH_REQUIRED, "length_required", detail));
    }
    Ok(())
}

/// What the node doesn't act on must not change a request's meaning unseen.
fn refuse_unread_parts(head: &Parts, had_fragment: bool) -> Result<(), Refusal> {
    if had_fragment {
        return Err(Refusal::bad_request("a request's target takes no fragment; write a # in a key as %23"));
    }
    keys::refuse_other_keys(head)?;
    let is_conditional =
        [header::IF_MATCH, header::IF_NONE_MATCH].iter().any(|it| head.headers.contains_key(it));
    if is_conditional && !head.method.is_safe() && !head.uri.path().starts_with(keys::PATH) {
        return Err(Refusal::bad_request(
            "If-Match and If-None-Match are for one key; give each item of a batch its if_version or if_absent",
        ));
    }
    if writes_many(head.uri.path()) && head.headers.contains_key(IDEMPOTENCY_KEY_HEADER) {
        return Err(Refusal::bad_request(
            "Idempotency-Key is for one key; give each item of a batch its idempotency_key",
        ));
    }
    refuse_put_with_no_length(head)?;
    // A request meant for the key `a?b` would reach `a`.
    if head.uri.query().is_some() && (!head.method.is_safe() || head.uri.path().starts_with(keys::PATH)) {
        return Err(Refusal::bad_request("this request takes no query; write a ? in a key as %3F"));
    }
    // Hyper undoes one `chunked`, and passes on bytes in any other coding as they are.
    let codings = |name| {
        let lines = head.headers.get_all(name).into_iter();
        lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
    };
    let is_plain = |coding: &[u8]| coding.is_empty() || coding.eq_ignore_ascii_case(b"identity");
    if !codings(header::CONTENT_ENCODING).all(is_plain) {
        let detail = "send the body without a Content-Encoding";
        return Err(Refusal::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "bad_encoding", detail));
    }
    if codings(header::TRANSFER_ENCODING).filter(|coding| !is_plain(coding)).count() > 1 {
        let detail = "send the body with no Transfer-Encoding but chunked";
        return Err(Refusal::new(StatusCode::NOT_IMPLEMENTED, "bad_encoding", detail));
    }
    Ok(())
}

/// What a request that has passed goes on with.
pub(super) struct Call {
    pub permit: Arc<Permit>,
    pub deadline: Deadline,
    pub tries: Tries,
}

/// Nearly all requests are for one key, and the router would cost those a dozen allocations.
async fn route(
    port: &Port,
    caller: &Caller,
    call: &Call,
    head: &Parts,
    body: &Bytes,
) -> Result<Response, Refusal> {
    if head.uri.path().starts_with(keys::PATH) {
        return keys::serve(&port.service, call, head, body).await;
    }
    let mut request = Request::from_parts(head.clone(), Body::from(body.clone()));
    request.extensions_mut().insert(call.deadline);
    request.extensions_mut().insert(call.permit.clone());
    request.extensions_mut().insert(call.tries);
    request.extensions_mut().insert(caller.arrival.clone());
    let Ok(mut response) = Box::pin(port.router.call(request)).await;
    match response.extensions_mut().remove() {
        Some(refusal) if response.status().is_server_error() => Err(refusal),
        _ => Ok(response),
    }
}

/// A read may wait for long, so what it has found leaves only under a permit that still stands.
async fn route_read(
    port: &Port,
    caller: &Caller,
    call: &Call,
    head: &Parts,
    body: &Bytes,
) -> Result<Response, Refusal> {
    let mut renewed = None;
    loop {
        let call = renewed.as_ref().unwrap_or(call);
        let response = route(port, caller, call, head, body).await;
        let permit =
            admit(port, caller, head, Right::Read).inspect_err(|_| port.service.metrics.denied.inc())?;
        if permit == call.permit {
            return response;
        }
        // A follower may have waited for longer than a request's time.
        let deadline = port.service.http_limit.counted_from(Moment::now());
        let deadline = if head.uri.path() == "/v1/changes" { deadline } else { call.deadline };
        renewed = Some(Call { permit, deadline, ..*call });
    }
}

async fn read(
    port: &Port,
    caller: &Caller,
    call: &Call,
    head: &Parts,
    body: &Bytes,
    lease: Lease,
) -> Result<Response, Refusal> {
    let response = route_read(port, caller, call, head, body).await?;
    match size(&response) <= ALLOWANCE {
        true => Ok(response),
        false => Box::pin(lease_reply(port, caller, call, head, body, lease, response)).await,
    }
}

pub(super) fn size(response: &Response) -> usize {
    response.body().size_hint().lower() as usize
}

/// A reply that finds no memory can't be kept while it waits for some, so it is dropped and read again.
async fn lease_reply(
    port: &Port,
    caller: &Caller,
    call: &Call,
    head: &Parts,
    body: &Bytes,
    mut lease: Lease,
    mut response: Response,
) -> Result<Response, Refusal> {
    let expiry = call.deadline.answer_by;
    let overloaded = || {
        count_refusal(port, &head.method, head.uri.path(), body);
        Refusal::from(Failure::Overloaded(Gate::Port))
    };
    while !lease.resize_if_next(size(&response)) {
        let wanted = size(&response);
        drop(response);
        lease.resize(body.len().min(wanted));
        if !lease.resize_in_turn(wanted, call.deadline.begin_by).await {
            return Err(overloaded());
        }
        response = timeout(expiry.left(), route_read(port, caller, call, head, body))
            .await
            .map_err(|_| overloaded())??;
    }
    let (mut head, body) = response.into_parts();
    head.extensions.insert(IsLeased);
    let bytes = body.collect().await.map_err(|_| Failure::Unavailable)?.to_bytes();
    Ok(Response::from_parts(head, Bytes::from_owner(Leased { bytes, _lease: lease }).into()))
}

/// Goes with a reply that is counted already.
#[derive(Clone, Copy)]
pub(super) struct IsLeased;

/// Keeps a reply counted until its last byte has been sent.
struct Leased {
    bytes: Bytes,
    _lease: Lease,
}

impl AsRef<[u8]> for Leased {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn writes_many(path: &str) -> bool {
    matches!(path, "/v1/batch/put" | "/v1/batch/delete" | "/v1/batch/patch")
}

pub(super) fn right_needed(method: &Method, path: &str) -> Right {
    match method.is_safe() {
        true if site::is_public(path) => Right::None,
        false if !matches!(path, "/v1/batch/get" | "/v1/list" | "/v1/changes") => Right::Write,
        _ => Right::Read,
    }
}

/// Those that judge each key or prefix against the permit. A confined token reaches no other.
fn heeds_prefixes(path: &str) -> bool {
    path.starts_with(keys::PATH)
        || path.starts_with(super::sets::PATH)
        || matches!(
            path,
            "/v1/keys"
                | "/v1/list"
                | "/v1/changes"
                | "/v1/batch/get"
                | "/v1/batch/put"
                | "/v1/batch/delete"
                | "/v1/batch/patch"
                | "/v1/token"
        )
}

pub(super) fn permit_in(headers: &HeaderMap, tokens: &Tokens, caller: &Caller) -> Arc<Permit> {
    tokens.permit_of(token_in(headers), caller.is_owner)
}

fn token_in(headers: &HeaderMap) -> Option<&[u8]> {
    let credentials =
        headers.get(header::AUTHORIZATION).and_then(|value| value.as_bytes().split_at_checked(7));
    let token = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case(b"bearer "));
    token.map(|(_, token)| token.trim_ascii())
}

fn admit(port: &Port, caller: &Caller, head: &Parts, needs: Right) -> Result<Arc<Permit>, Refusal> {
    let tokens = &port.service.credentials.get().tokens;
    if !tokens.are_needed() && is_foreign(head, &port.name, needs) {
        let detail =
            "without --token-file, this port answers only to localhost, and to no other site's pages";
        return Err(Refusal::new(StatusCode::FORBIDDEN, "foreign_origin", detail));
    }
    let permit = permit_in(&head.headers, tokens, caller);
    if needs > Right::None && !heeds_prefixes(head.uri.path()) {
        permit.check(b"")?;
    }
    match permit.right {
        right if right >= needs => Ok(permit),
        Right::None => {
            let detail = "send a valid token, as `Authorization: Bearer TOKEN`";
            Err(Refusal::new(StatusCode::UNAUTHORIZED, "bad_token", detail))
        }
        _ => Err(Refusal::new(StatusCode::FORBIDDEN, "read_only", tokens.why_read_only())),
    }
}

/// Whether another site's page may have sent this, by a name that it rebound to loopback or directly.
fn is_foreign(head: &Parts, own_name: &str, needs: Right) -> bool {
    let (host, headers) = (host_of(head), &head.headers);
    let is_local = |host: &[u8]| {
        // The commonest are known at a glance, as each read is admitted three times.
        let port = host.strip_prefix(b"127.0.0.1:").or_else(|| host.strip_prefix(b"localhost:"));
        port.is_some_and(|port| port.iter().all(u8::is_ascii_digit))
            || Authority::try_from(host).is_ok_and(|authority| {
                let name = authority.host();
                name.eq_ignore_ascii_case("localhost")
                    || name.eq_ignore_ascii_case(own_name)
                    || name.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
            })
    };
    let is_own = |origin: &[u8]| {
        let authority = origin.strip_prefix(b"http://").or(origin.strip_prefix(b"https://"));
        authority.is_some() && authority == host
    };
    host.is_some_and(|host| !is_local(host))
        || headers.get(header::ORIGIN).is_some_and(|origin| !is_own(origin.as_bytes()))
        || needs > Right::None
            && headers.get("sec-fetch-site").is_some_and(|site| site != "same-origin" && site != "none")
}
