//! UPnP, with the habits of real routers.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use igd_next::aio::Gateway;
use igd_next::aio::tokio::{Tokio, search_gateway};
use igd_next::{AddPortError, SearchOptions};
use tokio::time::timeout;

use super::{LEASE_SECONDS, Protocol, Refusal, address_facing};

const DESCRIPTION_BYTES_MAX: usize = 256 << 10;
const CHOICE_TIMEOUT: Duration = Duration::from_secs(5);

/// One of a router's links to the internet.
pub type Connection = Gateway<Tokio>;

pub async fn search(local: SocketAddr) -> Option<Connection> {
    let mut options = SearchOptions::default();
    if local.is_ipv4() {
        options.bind_addr.set_ip(local.ip());
    }
    let first = search_gateway(options).await.ok()?;
    Some(timeout(CHOICE_TIMEOUT, connection_in_use(&first)).await.ok().flatten().unwrap_or(first))
}

/// A DSL router may list an idle connection first, which grants mappings that do nothing.
async fn connection_in_use(first: &Connection) -> Option<Connection> {
    let client = Client::builder(TokioExecutor::new()).build_http::<Empty<Bytes>>();
    let reply = client.get(format!("http://{}{}", first.addr, first.root_url).parse().ok()?).await.ok()?;
    let body = Limited::new(reply.into_body(), DESCRIPTION_BYTES_MAX).collect().await.ok()?.to_bytes();
    for connection in listed_connections(first, str::from_utf8(&body).ok()?)? {
        if connection.get_external_ip().await.is_ok_and(|address| !address.is_unspecified()) {
            return Some(connection);
        }
    }
    None
}

fn listed_connections(first: &Connection, description: &str) -> Option<Vec<Connection>> {
    let description = roxmltree::Document::parse(description).ok()?;
    let connections =
        description.descendants().filter(|it| it.has_tag_name("service")).filter_map(|service| {
            let field = |name| Some(service.children().find(|it| it.has_tag_name(name))?.text()?.trim());
            let (kind, path) = (field("serviceType")?, field("controlURL")?);
            let is_connection = kind.contains(":WANIPConnection:") || kind.contains(":WANPPPConnection:");
            // With the router's own address in front, no description can send requests elsewhere.
            let control_url = format!("http://{}/{}", first.addr, path.trim_start_matches('/'));
            is_connection.then(|| Connection { service_type: kind.into(), control_url, ..first.clone() })
        });
    Some(connections.collect())
}

pub async fn forward(connection: &Connection, protocol: Protocol, local: SocketAddr) -> Result<(), Refusal> {
    let local = address_facing(connection.addr.ip(), local)?;
    let add = |lease| connection.add_port(protocol, local.port(), local, lease, "Ringkeep");
    let added = match add(LEASE_SECONDS).await {
        // Some routers that grant no leases say only that an argument is invalid.
        Err(
            AddPortError::OnlyPermanentLeasesSupported
            | AddPortError::RequestError(igd_next::RequestError::ErrorCode(402, _)),
        ) => add(0).await,
        added => added,
    };
    added.map_err(|error| match error {
        AddPortError::PortInUse => Refusal::PortTaken,
        error => Refusal::other(error),
    })
}
