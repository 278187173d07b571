//! Connections to a node: TLS, and the proxy if there is one.
//!
//! This uses hyper rather than a client that takes URLs, which would rewrite the keys `.` and `..`.

use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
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
    Proxied(Client<HttpsConnector<Tunnel<HttpsConnector<HttpConnector>>>, Full<Bytes>>),
}

impl Transport {
    pub fn plain(timeout: Duration) -> Transport {
        Transport::Plain(pool().build(tcp(timeout)))
    }

    pub fn new(node: &Uri, ca_file: Option<&Path>, timeout: Duration) -> anyhow::Result<Transport> {
        Transport::through(&Matcher::from_env(), node, ca_file, timeout)
    }

    fn through(
        proxies: &Matcher,
        node: &Uri,
        ca_file: Option<&Path>,
        timeout: Duration,
    ) -> anyhow::Result<Transport> {
        // A proxy could read the token in plain HTTP, so that never goes through one.
        if node.scheme_str() != Some("https") {
            return Ok(Transport::plain(timeout));
        }
        let tls =
            HttpsConnectorBuilder::new().with_tls_config(tls_config(ca_file)?).https_only().enable_http1();
        Ok(match proxies.intercept(node).filter(|_| !is_loopback(node)) {
            None => Transport::Tls(pool().build(tls.wrap_connector(tcp(timeout)))),
            Some(proxy) => {
                let mut tunnel = Tunnel::new(proxy.uri().clone(), way_to(proxy.uri(), ca_file, timeout)?);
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

/// An `https` proxy gets its password only through TLS. The system's roots must vouch for it, as `ca_file` is for nodes.
fn way_to(
    proxy: &Uri,
    ca_file: Option<&Path>,
    timeout: Duration,
) -> anyhow::Result<HttpsConnector<HttpConnector>> {
    let config = match proxy.scheme_str() {
        Some("https") => {
            tls_config(None).context("can't check the proxy's certificate; set SSL_CERT_FILE")?
        }
        // It goes unused, and the system may have no roots.
        Some("http") => tls_config(ca_file)?,
        _ => bail!("a proxy must be http:// or https://; change HTTPS_PROXY, or list the node in NO_PROXY"),
    };
    Ok(HttpsConnectorBuilder::new()
        .with_tls_config(config)
        .https_or_http()
        .enable_http1()
        .wrap_connector(tcp(timeout)))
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

#[tokio::test]
async fn only_a_plain_http_proxy_is_sent_its_password_in_the_clear() {
    use tokio::io::AsyncReadExt;
    const TLS_HANDSHAKE: u8 = 0x16;
    for (scheme, expected) in [("http", Some(b'C')), ("https", Some(TLS_HANDSHAKE)), ("socks5", None)] {
        let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = format!("{scheme}://user:password@{}", proxy.local_addr().unwrap());
        let (proxies, node) =
            (Matcher::builder().https(address).build_lossy(), Uri::from_static("https://node.invalid"));
        let mut first_byte = None;
        if let Ok(transport) = Transport::through(&proxies, &node, None, CONNECT_TIMEOUT) {
            tokio::spawn(transport.send(Request::get(node).body(Full::default()).unwrap()));
            first_byte = Some(proxy.accept().await.unwrap().0.read_u8().await.unwrap());
        }
        assert_eq!(first_byte, expected, "{scheme}");
    }
}
