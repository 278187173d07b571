//! Asks the home router, by UPnP, to forward the peer port for both UDP and TCP.

use std::error::Error;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use igd_next::aio::Gateway;
use igd_next::aio::tokio::{Tokio, search_gateway};
use igd_next::{AddPortError, PortMappingProtocol, SearchOptions};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Shared;

/// A crashed node's mapping lapses by itself.
const LEASE_SECONDS: u32 = 3600;
/// Also how long a router that restarts may keep the node unreachable.
const RENEW_INTERVAL: Duration = Duration::from_secs(120);
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(1);

/// What the router forwards to this node. It outlives a transport, since the next one needs the same port.
#[derive(Clone, Default)]
pub struct PortMapping(Arc<Mutex<Vec<Forward>>>);

struct Forward {
    router: Gateway<Tokio>,
    protocol: PortMappingProtocol,
    port: u16,
}

impl PortMapping {
    /// For a node that stops. Some routers grant only mappings that never lapse.
    pub async fn remove(&self) {
        let remove = async |Forward { router, protocol, port }| {
            if !matches!(timeout(REMOVAL_TIMEOUT, router.remove_port(protocol, port)).await, Ok(Ok(()))) {
                tracing::warn!(
                    "the router may still forward {protocol} port {port}; remove that in its settings"
                );
            }
        };
        let forwards = std::mem::take(&mut *self.0.lock());
        forwards.into_iter().map(remove).collect::<JoinSet<_>>().join_all().await;
    }

    async fn renew(&self, mut local: SocketAddr) -> Result<(), Box<dyn Error + Send + Sync>> {
        let mut options = SearchOptions::default();
        if local.is_ipv4() {
            options.bind_addr.set_ip(local.ip());
        }
        let (router, port) = (search_gateway(options).await?, local.port());
        if local.ip().is_unspecified() {
            // Connecting sends nothing, and shows which of this machine's addresses faces the router.
            let socket = UdpSocket::bind("0.0.0.0:0")?;
            socket.connect(router.addr)?;
            local.set_ip(socket.local_addr()?.ip());
        }
        for protocol in [PortMappingProtocol::UDP, PortMappingProtocol::TCP] {
            let add = |lease| router.add_port(protocol, port, local, lease, "Ringkeep");
            let added = match add(LEASE_SECONDS).await {
                Err(AddPortError::OnlyPermanentLeasesSupported) => add(0).await,
                added => added,
            };
            // A port that another machine has taken is not this node's to remove.
            if matches!(added, Ok(()) | Err(AddPortError::PortInUse)) {
                self.0.lock().retain(|forward| (forward.protocol, forward.port) != (protocol, port));
            }
            added?;
            self.0.lock().push(Forward { router: router.clone(), protocol, port });
        }
        Ok(())
    }
}

impl Shared {
    pub async fn keep_port_mapped(self: Arc<Self>, mapping: PortMapping) {
        let (port, mut was_mapped) = (self.sockets.local.port(), None);
        loop {
            let result = mapping.renew(self.sockets.local).await;
            if was_mapped.replace(result.is_ok()) != Some(result.is_ok()) {
                match result {
                    Ok(()) => tracing::info!("the router forwards port {port} to this node"),
                    Err(error) => tracing::warn!(
                        error = ?error.to_string(),
                        "the router did not forward port {port}; turn on its UPnP, or forward that port by hand \
                         for UDP and TCP"
                    ),
                }
            }
            self.is_port_settled.send_replace(true);
            sleep(RENEW_INTERVAL).await;
        }
    }
}
