//! HTTP/2. One task serves all of a connection's streams, and each passes the same guard as a request of HTTP/1.1.
//!
//! The streams take up all that one read has brought before there is another, so the latest read dates their bytes.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use axum::http::{HeaderValue, Method, Request, Response, StatusCode, header};
use axum::response::IntoResponse;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use h2::server::{Builder, SendResponse};
use h2::{Reason, RecvStream};
use http_body_util::BodyExt;
use ringkeep_core::{Failure, Gate, VALUE_LEN_MAX};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, sleep, timeout};

use super::guard::{self, Caller, IsLeased};
use super::heads::HeadRoom;
use super::inbound::Inbound;
use super::refusal::Refusal;
use super::unsent::{Backlog, Ledger, Unsent};
use super::wire::Wire;
use super::{HEADER_BYTES_MAX, HEADER_WAIT, Port, site};
use crate::listener::{Client, PATIENCE};
use crate::memory::{ALLOWANCE, Lease};
use crate::outflow::Checked;
use crate::permit::Right;

const STREAMS_MAX: u32 = 2048;
/// What the streams of all connections may hold beside the pool, which is enough for 20,000 short requests.
pub(super) const ROOM_BYTES: usize = 96 << 20;
/// About what one costs to keep track of.
const STREAM_BYTES: usize = 4 << 10;
/// About what the library keeps for one whose reply waits.
const REPLY_BYTES: usize = 1 << 10;
/// A connection that has shown no token has this much of its own, and none of the shared room. The status page needs less.
const STRANGER_STREAMS_MAX: usize = 16;
const STRANGER_STREAM_BYTES_MAX: usize = ALLOWANCE;
const FIELD_BYTES: usize = 128;
/// As in HTTP/1.1.
const FIELDS_MAX: usize = 100;
/// Bodies are taken as they come, so a wide window holds no memory.
const WINDOW_BYTES: u32 = 4 << 20;
const LOOK_INTERVAL: Duration = crate::listener::HOARDING_MIN;

pub(super) async fn serve(
    port: &Port,
    caller: &Caller,
    client: &mut Client,
    opening: &[u8],
) -> io::Result<()> {
    let mut backlog = Backlog::default();
    let (wire, pool) = (Wire::new(&mut *client.stream, opening, backlog.ledger()), &client.pool);
    let mut builder = Builder::new();
    builder.max_concurrent_streams(STREAMS_MAX).max_header_list_size(HEADER_BYTES_MAX as u32);
    builder.max_pending_accept_reset_streams(STREAMS_MAX as usize);
    // Excess streams count as such resets. They pile up nowhere, as nothing is read until they have been sent.
    builder.max_local_error_reset_streams(None);
    // The library never refunds a refused stream's short frames. Those of one read are taken up before the next.
    builder.data_frame_budget(usize::MAX);
    builder.initial_window_size(VALUE_LEN_MAX as u32).initial_connection_window_size(WINDOW_BYTES);
    let handshake = timeout(HEADER_WAIT, builder.handshake::<_, Unsent>(Checked::new(&wire)));
    let mut connection = handshake.await?.map_err(io::Error::other)?;

    let (mut running, mut lease) = (FuturesUnordered::new(), pool.lease());
    let mut stopping = client.stopping.clone();
    let (mut stopping, mut look) = (pin!(stopping.changed().fuse()), pin!(sleep(LOOK_INTERVAL)));
    let (mut idle, mut date) = (Duration::ZERO, date_now());
    let (head_room, mut is_stranger) = (HeadRoom::new(&port.long_heads), true);
    poll_fn(|cx| {
        if stopping.poll_unpin(cx).is_ready() {
            connection.graceful_shutdown();
        }
        while look.poll_unpin(cx).is_ready() {
            look.as_mut().reset(Instant::now() + LOOK_INTERVAL);
            date = date_now();
            idle = if running.is_empty() && backlog.replies() == 0 {
                idle + LOOK_INTERVAL
            } else {
                Duration::ZERO
            };
            if backlog.is_stalled(LOOK_INTERVAL, pool.excess() > 0) || idle > HEADER_WAIT + PATIENCE {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            } else if idle > HEADER_WAIT {
                connection.graceful_shutdown();
            }
        }
        let mut read_at = None;
        while let Poll::Ready(accepted) = connection.poll_accept(cx) {
            let Some(Ok((request, mut reply))) = accepted else { return Poll::Ready(Ok(())) };
            let (id, first_fragment) = (reply.stream_id().as_u32(), wire.first_fragment());
            is_stranger = is_stranger
                && guard::permit_in(request.headers(), &port.service.credentials.get().tokens, caller).right
                    == Right::None;
            let room = room_for(port, cost(&request), running.len() + backlog.replies(), is_stranger);
            let Some(room) = room.filter(|_| first_fragment.is_none_or(|first| id <= first)) else {
                reply.send_reset(Reason::REFUSED_STREAM);
                continue;
            };
            let arrived = *read_at.get_or_insert_with(|| caller.arrival.of_latest_read());
            let len = length_of(&request);
            let request = request.map(|stream| Inbound::Two { stream, len, arrived });
            let stream = Stream {
                reply,
                had_fragment: first_fragment == Some(id),
                ledger: backlog.ledger(),
                date: date.clone(),
                room,
            };
            idle = Duration::ZERO;
            running.push(stream.serve(port, caller, request, pool.lease()));
        }
        let is_flushed = wire.poll_send(cx)?.is_ready();
        // The wire holds little, and nothing more is read while it holds any, so a full pool is no reason to end it.
        let is_covered = lease.resize(backlog.cost() + wire.unsent_len()) || lease.take_over(backlog.cost());
        // One that has shown a token may have writes under way.
        if !is_covered
            || !head_room.may_hold(if is_stranger { wire.unfinished_head_len() } else { 0 }, cx.waker())
        {
            return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
        }
        while let Poll::Ready(Some(closes)) = unconstrained(running.next()).poll_unpin(cx) {
            if closes {
                connection.graceful_shutdown();
            }
        }
        // A stream that its client has reset runs on, and no longer counts against that client's limit.
        if is_flushed && running.len() < 2 * STREAMS_MAX as usize {
            wire.allow_read().into_iter().for_each(|is_flooded| come_back(cx, is_flooded));
        }
        Poll::Pending
    })
    .await
}

/// For a new stream on a connection that has `others`.
fn room_for(port: &Port, cost: usize, others: usize, is_stranger: bool) -> Option<OwnedSemaphorePermit> {
    // Like any connection, this one may have one request whatever the others hold.
    let is_assured =
        others == 0 || is_stranger && others < STRANGER_STREAMS_MAX && cost <= STRANGER_STREAM_BYTES_MAX;
    let shared = if is_stranger { None } else { take_room(port, cost) };
    shared.or_else(|| take_room(port, 0).filter(|_| is_assured))
}

fn take_room(port: &Port, bytes: usize) -> Option<OwnedSemaphorePermit> {
    port.stream_room.clone().try_acquire_many_owned(bytes as u32).ok()
}

/// A flood waits until every other socket has been polled.
fn come_back(cx: &mut Context, is_flooded: bool) {
    match is_flooded {
        true => _ = pin!(tokio::task::yield_now()).poll(cx),
        false => cx.waker().wake_by_ref(),
    }
}

fn date_now() -> HeaderValue {
    httpdate::fmt_http_date(SystemTime::now()).try_into().expect("a date is printable")
}

/// The library holds a body to it.
fn length_of(request: &Request<RecvStream>) -> Option<u64> {
    let stated = || request.headers().get(header::CONTENT_LENGTH)?.to_str().ok()?.parse().ok();
    if request.body().is_end_stream() { Some(0) } else { stated() }
}

fn cost(request: &Request<RecvStream>) -> usize {
    let fields =
        request.headers().iter().map(|(name, value)| FIELD_BYTES + name.as_str().len() + value.len());
    let target = request.uri().path_and_query().map_or(0, |it| it.as_str().len());
    let body = length_of(request).unwrap_or(u64::MAX).min(ALLOWANCE as u64) as usize;
    STREAM_BYTES + target + fields.sum::<usize>() + body
}

struct Stream {
    reply: SendResponse<Unsent>,
    had_fragment: bool,
    ledger: Arc<Ledger>,
    date: HeaderValue,
    room: OwnedSemaphorePermit,
}

impl Stream {
    /// Exchanges the request's room for its reply's. Returns false if there is none for the `len` bytes of the body.
    fn make_room(&mut self, port: &Port, len: usize) -> bool {
        let (held, needed) = (self.room.num_permits(), REPLY_BYTES + len);
        if held >= needed {
            drop(self.room.split(held - needed));
            return true;
        }
        let is_assured = held == 0 || self.ledger.replies() == 0;
        is_assured && len <= ALLOWANCE
            || take_room(port, needed - held).map(|more| self.room.merge(more)).is_some()
    }

    /// Returns whether the connection should take no more requests.
    async fn serve(mut self, port: &Port, caller: &Caller, request: Request<Inbound>, lease: Lease) -> bool {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let (path, gets_body) = (uri.path(), method != Method::HEAD);
        if request.headers().contains_key(header::EXPECT) {
            let mut go_on = Response::new(());
            *go_on.status_mut() = StatusCode::CONTINUE;
            let _ = self.reply.send_informational(go_on);
        }
        let mut response = match request.headers().len() {
            ..=FIELDS_MAX => tokio::select! {
                biased;
                response = guard::handle(port, caller, lease, request, self.had_fragment) => response,
                // Any other request ends by its deadline.
                _ = poll_fn(|cx| self.reply.poll_reset(cx)), if path == "/v1/changes" => return self.had_fragment,
            },
            _ => StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE.into_response(),
        };
        let closes = response.headers_mut().remove(header::CONNECTION).is_some();
        let is_free = !gets_body || site::is_file(path) || response.extensions().get::<IsLeased>().is_some();
        let len = if is_free { 0 } else { guard::size(&response) };
        let mut uncovered = if self.make_room(port, len) { 0 } else { len };
        // The reply to a write can't be asked for again, so that falls back on the pool.
        if uncovered > 0 && guard::right_needed(&method, path) < Right::Write {
            guard::count_refusal(port, &method, path, &[]);
            (response, uncovered) = (Refusal::from(Failure::Overloaded(Gate::Port)).into_response(), 0);
        }
        let (mut head, body) = response.into_parts();
        let mut body = body.collect().await.expect("every reply is in memory").to_bytes();
        if !matches!(head.status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED) {
            head.headers.entry(header::CONTENT_LENGTH).or_insert_with(|| body.len().into());
        }
        head.headers.insert(header::DATE, self.date);
        body.truncate(if gets_body { body.len() } else { 0 });
        // Either fails only if the client has reset the stream, or gone.
        if let Ok(mut stream) = self.reply.send_response(Response::from_parts(head, ()), body.is_empty())
            && !body.is_empty()
        {
            let _ = stream.send_data(Unsent::new(body, self.room, uncovered, self.ledger), true);
        }
        closes
    }
}
