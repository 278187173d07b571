//! Asks the home router to forward the peer port for both UDP and TCP.

mod pcp;
mod upnp;

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crab_nat::pcp::Nonce;
use igd_next::PortMappingProtocol as Protocol;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Shared;
use crate::wire::SCOUTS_MARK;

/// A crashed node's mapping lapses by itself.
const LEASE_SECONDS: u32 = 3600;
/// Also how long a router that restarts may keep the node unreachable.
const RENEW_INTERVAL: Duration = Duration::from_secs(120);
const RENEW_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// RFC 6887, 11.2.1, allows no less. NAT-PMP has no such rule.
const PCP_RENEW_INTERVAL_MIN: Duration = Duration::from_secs(4);
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
enum Refusal {
    #[error("no router answered; turn on its UPnP, PCP or NAT-PMP")]
    Silence,
    #[error("it gives that port to another machine; choose another with --listen")]
    PortTaken,
    #[error("it refused ({0:?}); let this machine ask for ports in its settings")]
    Other(String),
}

impl Refusal {
    fn other(error: impl std::fmt::Display) -> Refusal {
        Refusal::Other(error.to_string())
    }
}

/// What the router forwards to this node. It outlives a transport, since the next one needs the same port.
#[derive(Clone, Default)]
pub struct PortMapping(Arc<Mutex<Vec<Forward>>>);

struct Forward {
    protocol: Protocol,
    port: u16,
    grant: Grant,
}

enum Grant {
    Pcp(crab_nat::PortMapping),
    Upnp(upnp::Connection),
}

impl PortMapping {
    /// For a node that stops. Some routers grant only mappings that never lapse.
    pub async fn remove(&self) {
        let remove = async |Forward { protocol, port, grant }| {
            let removal = async {
                match grant {
                    Grant::Pcp(mapping) => mapping.try_drop().await.is_ok(),
                    Grant::Upnp(connection) => connection.remove_port(protocol, port).await.is_ok(),
                }
            };
            if timeout(REMOVAL_TIMEOUT, removal).await != Ok(true) {
                tracing::warn!(
                    "the router may still forward {protocol} port {port}; remove that in its settings"
                );
            }
        };
        let forwards = std::mem::take(&mut *self.0.lock());
        forwards.into_iter().map(remove).collect::<JoinSet<_>>().join_all().await;
    }

    fn time_to_renewal(&self) -> Duration {
        let wait = |forward: &Forward| match &forward.grant {
            Grant::Pcp(mapping) => {
                let left = mapping.expiration().checked_duration_since(Instant::now());
                let is_pcp = matches!(mapping.mapping_type(), crab_nat::PortMappingType::Pcp { .. });
                renewal_wait(left.unwrap_or(Duration::from_secs(mapping.lifetime().into())), is_pcp)
            }
            Grant::Upnp(_) => RENEW_INTERVAL,
        };
        self.0.lock().iter().map(wait).fold(RENEW_INTERVAL, Duration::min)
    }

    /// PCP goes first, as a router without it says so at once, where a search for UPnP takes ten seconds.
    async fn renew(&self, local: SocketAddr, nonce: Nonce) -> Result<(), Refusal> {
        let Err(refusal) = self.ask(local, nonce, None).await else { return Ok(()) };
        self.ask(local, nonce, Some(upnp::search(local).await.ok_or(refusal)?)).await
    }

    async fn ask(
        &self,
        local: SocketAddr,
        nonce: Nonce,
        upnp: Option<upnp::Connection>,
    ) -> Result<(), Refusal> {
        let port = local.port();
        for protocol in [Protocol::UDP, Protocol::TCP] {
            let grant = match upnp.clone() {
                None => pcp::forward(protocol, local, nonce).await.map(Grant::Pcp),
                Some(it) => upnp::forward(&it, protocol, local).await.map(|()| Grant::Upnp(it)),
            };
            // A port that another machine has taken is not this node's to remove.
            if matches!(grant, Ok(_) | Err(Refusal::PortTaken)) {
                self.0.lock().retain(|forward| (forward.protocol, forward.port) != (protocol, port));
            }
            self.0.lock().push(Forward { protocol, port, grant: grant? });
        }
        Ok(())
    }
}

/// The router chooses a lease's length. Half of what is left leaves time to try again, if a renewal fails.
fn renewal_wait(left: Duration, is_pcp: bool) -> Duration {
    (left / 2).max(if is_pcp { PCP_RENEW_INTERVAL_MIN } else { RENEW_INTERVAL_MIN })
}

/// The node's address on the router's network.
fn address_facing(router: IpAddr, local: SocketAddr) -> Result<SocketAddr, Refusal> {
    if !local.ip().is_unspecified() {
        return Ok(local);
    }
    // Connecting sends nothing, and shows which of this machine's addresses faces the router.
    let facing = UdpSocket::bind("0.0.0.0:0").and_then(|socket| {
        socket.connect((router, crab_nat::GATEWAY_PORT))?;
        socket.local_addr()
    });
    Ok(SocketAddr::new(facing.map_err(|_| Refusal::Silence)?.ip(), local.port()))
}

impl Shared {
    pub async fn keep_port_mapped(self: Arc<Self>, mapping: PortMapping) {
        let (port, mut said) = (self.sockets.local.port(), None);
        let nonce = match self.boot.0 >> 32 {
            SCOUTS_MARK => pcp::COMMON_NONCE,
            _ => pcp::nonce_of(self.state.lock().sessions.membership.identity()),
        };
        loop {
            let result =
                mapping.renew(self.sockets.local, nonce).await.map_err(|refusal| refusal.to_string());
            if said.as_ref() != Some(&result) {
                match said.insert(result) {
                    Ok(()) => tracing::info!("the router forwards port {port} to this node"),
                    Err(cause) => tracing::warn!(
                        "the router did not forward port {port}: {cause}, or forward it by hand for UDP and TCP"
                    ),
                }
            }
            self.is_port_settled.send_replace(true);
            sleep(mapping.time_to_renewal()).await;
        }
    }
}

#[test]
fn a_pcp_lease_is_never_renewed_within_four_seconds() {
    let waits = |is_pcp| [0, 6, 60].map(|left| renewal_wait(Duration::from_secs(left), is_pcp).as_secs());
    assert_eq!([waits(true), waits(false)], [[4, 4, 30], [1, 3, 30]]);
}
