//! The HTTP port. Every request passes `guard`, and then reaches one handler.

mod admin;
mod ages;
mod batch;
mod bundles;
mod changes;
mod conditions;
mod described;
mod erasing;
mod fence;
mod fragments;
mod guard;
mod heads;
mod inbound;
mod keys;
mod listing;
mod openapi;
mod packing;
mod paths;
mod receipts;
mod refusal;
mod sets;
mod site;
mod streams;
mod token;
mod tries;
mod unsent;
mod wire;
mod write_ids;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::{get, post};
use futures_util::FutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use self::fragments::Fragments;
use self::heads::{HeadRoom, LongHeads};
use self::inbound::Inbound;
use self::refusal::Refusal;
use crate::listener::Client;
use crate::outflow::Checked;
use crate::permit::Permit;
use crate::service::Service;

/// Also how long a connection may idle between requests.
const HEADER_WAIT: Duration = Duration::from_secs(60);
const HEADER_BYTES_MAX: usize = 64 << 10;
/// How HTTP/2 begins, with TLS and without.
const OPENING: &[u8] = b"PRI ";
const NO_ROOM_FOR_HEAD: &[u8] =
    b"HTTP/1.1 431 Request Header Fields Too Large\r\nretry-after: 1\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";

type Shared = axum::extract::State<Arc<Service>>;
/// Set by `guard`, from when the request arrived.
type Due = axum::Extension<ringkeep_node::Deadline>;
/// Set by `guard`.
type Permitted = axum::Extension<Arc<Permit>>;

pub(crate) struct Port {
    service: Arc<Service>,
    router: TowerToHyperService<Router>,
    /// The host name in `--http`.
    name: String,
    clock: fence::Clock,
    /// A permit for each byte that streams of HTTP/2 may hold.
    stream_room: Arc<Semaphore>,
    long_heads: LongHeads,
}

impl Port {
    pub fn new(service: Arc<Service>, addr: &str) -> Arc<Port> {
        let router = Router::new()
            .route("/v1/keys", get(listing::list))
            .route("/v1/list", post(listing::list_unknown))
            .route("/v1/changes", get(changes::by_query).post(changes::by_body))
            .route("/v1/batch/get", post(batch::get))
            .route("/v1/batch/put", post(batch::put))
            .route("/v1/batch/delete", post(batch::delete))
            .route("/v1/batch/patch", post(batch::patch))
            .route("/v1/sets/{*key}", get(sets::members))
            .route("/v1/locate/{*key}", get(admin::locate_key))
            .route("/v1/ids/{id}", get(admin::locate_id))
            .route("/v1/token", get(token::describe))
            .route("/v1/status", get(admin::status))
            .route("/v1/peers", get(admin::peers))
            .route("/v1/peers/{id}/status", get(admin::peer_status))
            .route("/v1/check", get(admin::check))
            .route("/v1/ring", get(admin::ring))
            .route("/v1/invitations", get(admin::invitations))
            .route("/v1/erase", post(erasing::erase))
            .route("/v1/leave", post(admin::leave))
            .route("/v1/recover", post(admin::recover))
            .route("/v1/announce", post(admin::announce))
            .route("/v1/notices", get(admin::notices))
            .route("/metrics", get(admin::metrics))
            .merge(openapi::routes())
            .merge(site::routes())
            .fallback(async || {
                Refusal::new(StatusCode::NOT_FOUND, "no_such_route", "no such path; /openapi.json lists them")
            })
            .method_not_allowed_fallback(async || Refusal::bad_method())
            .layer(axum::extract::DefaultBodyLimit::disable())
            .with_state(service.clone());
        let name = addr.rsplit_once(':').map_or(addr, |(name, _)| name).to_owned();
        let (node, same_node) = (service.node.clone(), service.node.clone());
        let clock = fence::Clock::new(move || node.has_been_ready(), move || same_node.put_back_at());
        Arc::new(Port {
            service,
            router: TowerToHyperService::new(router),
            name,
            clock,
            stream_room: Semaphore::new(streams::ROOM_BYTES).into(),
            long_heads: LongHeads::default(),
        })
    }

    pub async fn serve(self: Arc<Port>, mut client: Client) {
        let caller = guard::Caller {
            activity: client.activity.clone(),
            arrival: client.arrival.clone(),
            is_owner: client.is_owner,
            busy: Default::default(),
        };
        let (mut opening, mut len, mut stopping) = ([0; OPENING.len()], 0, client.stopping.clone());
        let read_opening = async {
            while len < OPENING.len()
                && OPENING.starts_with(&opening[..len])
                && let Ok(count @ 1..) = client.stream.read(&mut opening[len..]).await
            {
                len += count;
            }
        };
        tokio::select! {
            biased;
            read = timeout(HEADER_WAIT, read_opening) => if read.is_err() { return },
            _ = stopping.changed() => return,
        }
        match &opening[..len] {
            OPENING if Box::pin(streams::serve(&self, &caller, &mut client, OPENING)).await.is_err() => {
                return;
            }
            OPENING => {}
            opening => self.serve_in_turn(&caller, &mut client, opening).await,
        }
        client.close().await;
    }

    /// HTTP/1.1.
    async fn serve_in_turn(&self, caller: &guard::Caller, client: &mut Client, opening: &[u8]) {
        let (fragments, mut stopping) = (Fragments::default(), client.stopping.clone());
        let head_room = HeadRoom::new(&self.long_heads);
        let handler = service_fn(|request: axum::http::Request<_>| {
            let request = request.map(Inbound::One);
            let had_fragment = fragments.is_in_next(request.method(), request.body().len());
            head_room.release();
            guard::handle(self, caller, client.pool.lease(), request, had_fragment).map(Ok::<_, Infallible>)
        });
        {
            let (reader, writer) = tokio::io::split(&mut client.stream);
            let reader = fragments.watch(opening.chain(reader), &head_room);
            let stream = tokio::io::join(reader, Checked::new(writer));
            let connection = http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(HEADER_WAIT)
                .max_buf_size(HEADER_BYTES_MAX)
                .half_close(true)
                .serve_connection(TokioIo::new(stream), handler);
            let mut connection = std::pin::pin!(connection);
            tokio::select! {
                _ = &mut connection => {}
                _ = stopping.changed() => {
                    connection.as_mut().graceful_shutdown();
                    let _ = connection.await;
                }
            }
        }
        if head_room.has_refused() {
            let _ = client.stream.write_all(NO_ROOM_FOR_HEAD).await;
        }
    }
}
