//! The exchanges of the `cost` example, over QUIC with mutual TLS and Ed25519 certificates.
//!
//! `cargo run --release -p ringkeep-net --example quic_cost`

#[path = "cost/measure.rs"]
mod measure;

use std::error::Error;
use std::sync::Arc;

use measure::{NODES, PAYLOAD_LEN, Usage, pairs};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::rustls::pki_types::PrivateKeyDer;
use quinn::rustls::server::WebPkiClientVerifier;
use quinn::{Connection, Endpoint, rustls};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, PKCS_ED25519};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn endpoint(authority: &CertifiedIssuer<KeyPair>) -> Result<Endpoint> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(authority.der().clone())?;
    let key = KeyPair::generate_for(&PKCS_ED25519)?;
    let chain = vec![CertificateParams::new(["node".into()])?.signed_by(&key, authority)?.der().clone()];
    let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
    let verifier = WebPkiClientVerifier::builder(Arc::new(roots.clone())).build()?;
    let mut server = rustls::ServerConfig::builder()
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain.clone(), key.clone_key())?;
    server.send_tls13_tickets = 0;
    let client =
        rustls::ClientConfig::builder().with_root_certificates(roots).with_client_auth_cert(chain, key)?;

    let mut transport = quinn::TransportConfig::default();
    transport.max_idle_timeout(None).mtu_discovery_config(None).initial_mtu(1400);
    let transport = Arc::new(transport);
    let mut server = quinn::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server)?));
    let mut client = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(client)?));
    server.transport_config(transport.clone());
    client.transport_config(transport);
    let mut endpoint = Endpoint::server(server, ([127, 0, 0, 1], 0).into())?;
    endpoint.set_default_client_config(client);
    Ok(endpoint)
}

/// Uses QUIC's unreliable datagrams, its cheapest way to carry a message.
async fn exchange((from, to): &(Connection, Connection), count: usize) -> Result<()> {
    for _ in 0..count {
        from.send_datagram(vec![7; PAYLOAD_LEN].into())?;
    }
    for _ in 0..count {
        to.send_datagram(to.read_datagram().await?)?;
    }
    for _ in 0..count {
        from.read_datagram().await?;
    }
    Ok(())
}

fn usage(connections: &[(Connection, Connection)]) -> Usage {
    let sent = connections.iter().flat_map(|(from, to)| [from, to]).map(|end| end.stats().udp_tx);
    Usage::now(sent.fold((0, 0), |sum, one| (sum.0 + one.datagrams, sum.1 + one.bytes)))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate_for(&PKCS_ED25519)?)?;
    let nodes = (0..NODES).map(|_| endpoint(&authority)).collect::<Result<Vec<_>>>()?;

    let mut connections = Vec::new();
    let before = usage(&connections);
    for (from, to) in pairs() {
        let dial = nodes[from].connect(nodes[to].local_addr()?, "node")?;
        let accept = async { nodes[to].accept().await.expect("the endpoint is open").await };
        let ends = tokio::try_join!(dial, accept)?;
        exchange(&ends, 1).await?;
        connections.push(ends);
    }
    usage(&connections).report(before, "first contact", connections.len());
    for (name, rounds, count) in [("warm", 10, 1), ("warm, 32 in flight", 2, 32)] {
        let before = usage(&connections);
        for ends in (0..rounds).flat_map(|_| &connections) {
            exchange(ends, count).await?;
        }
        usage(&connections).report(before, name, rounds * count * connections.len());
    }
    Ok(())
}
