//! PCP, and NAT-PMP for a router that speaks only that.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::time::Duration;

use crab_nat::pcp::{self, BaseMapRequest, Nonce};
use crab_nat::{InternetProtocol, PortMapping, PortMappingOptions, TimeoutConfig, natpmp};

use super::{LEASE_SECONDS, Protocol, Refusal, address_facing};
use crate::crypto::prefix;
use crate::keys::Identity;

/// That of earlier releases, and of a joiner whose key will be thrown away.
pub const COMMON_NONCE: Nonce = [u32::from_be_bytes(*b"Ring"), u32::from_be_bytes(*b"keep"), 1];
/// Under two seconds in all, since a new node waits for the answer.
const PATIENCE: TimeoutConfig =
    TimeoutConfig { initial_timeout: Duration::from_millis(250), max_retries: 2, max_retry_timeout: None };

/// A router renews a mapping only under the nonce that made it, so that must outlive a crash.
pub fn nonce_of(identity: &Identity) -> Nonce {
    let name = identity.secret_name(b"pcp");
    std::array::from_fn(|word| u32::from_be_bytes(prefix(&name[4 * word..])))
}

pub async fn forward(protocol: Protocol, local: SocketAddr, nonce: Nonce) -> Result<PortMapping, Refusal> {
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
    let ask = |nonce| pcp::port_mapping(request, Some(nonce), None, options);
    let mut answer = ask(nonce).await;
    if matches!(answer, Err(pcp::Failure::NotAuthorized(_)))
        && let Ok(former) = ask(COMMON_NONCE).await
    {
        let _ = former.try_drop().await;
        answer = match ask(nonce).await {
            // A router may keep a removed mapping's nonce for a while.
            Err(_) => ask(COMMON_NONCE).await,
            granted => granted,
        };
    }
    let mapping = match answer {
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
