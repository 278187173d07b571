//! Asks the home router, by UPnP, to forward the peer port for both UDP and TCP.

use std::error::Error;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use igd_next::{AddPortError, PortMappingProtocol, SearchOptions};
use tokio::time::sleep;

use super::Shared;

/// A stopped node's mapping lapses by itself.
const LEASE_SECONDS: u32 = 3600;
/// Also how long a router that restarts may keep the node unreachable.
const RENEW_INTERVAL: Duration = Duration::from_secs(120);

impl Shared {
    pub async fn keep_port_mapped(self: Arc<Self>) {
        let (port, mut was_mapped) = (self.sockets.local.port(), None);
        loop {
            let result = map_port(self.sockets.local).await;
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

async fn map_port(mut local: SocketAddr) -> Result<(), Box<dyn Error + Send + Sync>> {
    let mut options = SearchOptions::default();
    if local.is_ipv4() {
        options.bind_addr.set_ip(local.ip());
    }
    let router = igd_next::aio::tokio::search_gateway(options).await?;
    if local.ip().is_unspecified() {
        // Connecting sends nothing, and shows which of this machine's addresses faces the router.
        let socket = UdpSocket::bind("0.0.0.0:0")?;
        socket.connect(router.addr)?;
        local.set_ip(socket.local_addr()?.ip());
    }
    for protocol in [PortMappingProtocol::UDP, PortMappingProtocol::TCP] {
        let add = |lease| router.add_port(protocol, local.port(), local, lease, "Ringkeep");
        match add(LEASE_SECONDS).await {
            Err(AddPortError::OnlyPermanentLeasesSupported) => add(0).await?,
            result => result?,
        }
    }
    Ok(())
}
