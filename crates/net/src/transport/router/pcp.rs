//! PCP, and NAT-PMP for a router that speaks only that.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::time::Duration;

use crab_nat::pcp::{self, BaseMapRequest, Nonce};
use crab_nat::{InternetProtocol, PortMapping, PortMappingOptions, TimeoutConfig, natpmp};

use super::{LEASE_SECONDS, Protocol, Refusal, address_facing};

/// A router renews a mapping only under the nonce that made it, and a node that crashed remembers none.
const NONCE: Nonce = [u32::from_be_bytes(*b"Ring"), u32::from_be_bytes(*b"keep"), 1];
/// Under two seconds in all, since a new node waits for the answer.
const PATIENCE: TimeoutConfig =
    TimeoutConfig { initial_timeout: Duration::from_millis(250), max_retries: 2, max_retry_timeout: None };

pub async fn forward(protocol: Protocol, local: SocketAddr) -> Result<PortMapping, Refusal> {
    let router = netdev::default_gateway().ok().and_then(|router| router.ipv4.first().copied());
    let (Some(router), Some(port)) = (router.map(IpAddr::from), NonZeroU16::new(local.port())) else {
        return Err(Refusal::Silence);
    };
    let protocol = match protocol {
        Protocol::UDP => InternetProtocol::Udp,
        Protocol::TCP => InternetProtocol::Tcp,
    };
    let options = PortMappingOptions {
        external_port: Some(port),
        lifetime_seconds: Some(LEASE_SECONDS),
        timeout_config: Some(PATIENCE),
    };
    let request = BaseMapRequest::new(router.into(), address_facing(router, local)?.ip(), protocol, port);
    let mapping = match pcp::port_mapping(request, Some(NONCE), None, options).await {
        Ok(mapping) => mapping,
        Err(pcp::Failure::Socket(_) | pcp::Failure::Timeout) => return Err(Refusal::Silence),
        Err(pcp::Failure::UnsupportedVersion(_)) => {
            natpmp::port_mapping(router.into(), protocol, port, options).await.map_err(Refusal::other)?
        }
        Err(error) => return Err(Refusal::other(error)),
    };
    // Peers dial the port that the node listens on, so a substitute is of no use. Left alone, it would lapse.
    if mapping.external_port() != port {
        let _ = mapping.try_drop().await;
        return Err(Refusal::PortTaken);
    }
    Ok(mapping)
}
