//! Connections to a node: TLS, and the proxy if there is one.
//!
//! This uses hyper rather than a client that takes URLs, which would rewrite the keys `.` and `..`.

use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use http_body_util::Full;
use hyper::{Request, Uri};
use hyper_rustls::{ConfigBuilderExt, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::legacy::{Builder, Client, ResponseFuture};
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Below the node's own limit, so that a write never races the closing of its connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);

pub enum Transport {
    Plain(Client<HttpConnector, Full<Bytes>>),
    Tls(Client<HttpsConnector<HttpConnector>, Full<Bytes>>),
    Proxied(Client<HttpsConnector<Tunnel<HttpConnector>>, Full<Bytes>>),
}

impl Transport {
    pub fn plain(timeout: Duration) -> Transport {
        Transport::Plain(pool().build(tcp(timeout)))
    }

    pub fn new(node: &Uri, ca_file: Option<&Path>, timeout: Duration) -> anyhow::Result<Transport> {
        // A proxy could read the token in plain HTTP, so that never goes through one.
        if node.scheme_str() != Some("https") {
            return Ok(Transport::plain(timeout));
        }
        let tls =
            HttpsConnectorBuilder::new().with_tls_config(tls_config(ca_file)?).https_only().enable_http1();
        Ok(match Matcher::from_env().intercept(node).filter(|_| !is_loopback(node)) {
            None => Transport::Tls(pool().build(tls.wrap_connector(tcp(timeout)))),
            Some(proxy) => {
                let mut tunnel = Tunnel::new(proxy.uri().clone(), tcp(timeout));
                if let Some(credentials) = proxy.basic_auth() {
                    tunnel = tunnel.with_auth(credentials.clone());
                }
                Transport::Proxied(pool().build(tls.wrap_connector(tunnel)))
            }
        })
    }

    pub fn send(&self, request: Request<Full<Bytes>>) -> ResponseFuture {
        match self {
            Transport::Plain(client) => client.request(request),
            Transport::Tls(client) => client.request(request),
            Transport::Proxied(client) => client.request(request),
        }
    }
}

fn tcp(timeout: Duration) -> HttpConnector {
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
    // Or the kernel would deliver an abandoned write whenever a cut link came back, even after the command had ended.
    tcp.set_linger(Some(Duration::ZERO));
    tcp.set_tcp_user_timeout(Some(timeout));
    tcp
}

fn pool() -> Builder {
    let mut pool = Client::builder(TokioExecutor::new());
    pool.pool_timer(TokioTimer::new()).pool_idle_timeout(IDLE_TIMEOUT);
    pool
}

pub fn is_loopback(node: &Uri) -> bool {
    let host = node.host().unwrap_or_default().trim_matches(['[', ']']);
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

fn tls_config(ca_file: Option<&Path>) -> anyhow::Result<ClientConfig> {
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let config =
        ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions()?;
    let config = match ca_file {
        None => config.with_native_roots().context("this system has no root certificates; pass --ca-file")?,
        Some(path) => config.with_root_certificates(
            roots(path).with_context(|| format!("can't use --ca-file {}", path.display()))?,
        ),
    };
    Ok(config.with_no_client_auth())
}

fn roots(path: &Path) -> anyhow::Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(path)? {
        roots.add(certificate?)?;
    }
    ensure!(!roots.is_empty(), "it holds no PEM certificate");
    Ok(roots)
}
