//! Checks the flags, binds the ports and runs them.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures_util::FutureExt;
use ringkeep_node::Handle;
use socket2::{Domain, Socket, Type};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::access::{Right, Tokens};
use crate::listener::Listener;
use crate::service::Service;
use crate::{Args, http, resp};

const RESP_DEFAULT: &str = "127.0.0.1:7401";
const BACKLOG: i32 = 1024;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{flag} {addr:?} is not an address ({cause}); give one such as 127.0.0.1:7400, or `off`")]
    Address { flag: &'static str, addr: String, cause: io::Error },
    #[error(
        "{flag} {addr} can be reached from other machines, so clients need a token; \
         add --token-file, or use a loopback address"
    )]
    NeedsToken { flag: &'static str, addr: SocketAddr },
    #[error("cannot listen on {addr} ({cause}); choose another address with {flag}")]
    Bind { flag: &'static str, addr: SocketAddr, cause: io::Error },
    #[error("cannot use the token file {}: {cause}", path.display())]
    Tokens { path: PathBuf, cause: String },
    #[error("cannot use {} for TLS ({cause}); give a PEM certificate chain and its PEM private key", path.display())]
    Tls { path: PathBuf, cause: String },
}

/// The client ports, bound but not yet answering.
pub struct Server {
    http: Option<TcpListener>,
    resp: Option<TcpListener>,
    tokens: Tokens,
    tls: Option<TlsAcceptor>,
    args: Args,
}

impl Server {
    /// Checks the flags and binds the ports. Call it before the node starts, so that a mistake costs nothing.
    pub fn bind(args: &Args) -> Result<Server, StartError> {
        let mut tokens = Tokens::default();
        for (path, right) in [(&args.token_file, Right::Write), (&args.read_token_file, Right::Read)] {
            let Some(path) = path else { continue };
            read_tokens(path, right, &mut tokens)
                .map_err(|cause| StartError::Tokens { path: path.clone(), cause })?;
        }
        let tls = args.tls_cert.as_deref().zip(args.tls_key.as_deref());
        let tls = tls.map(|(chain, key)| read_tls(chain, key)).transpose()?;
        let http = bind_port("--http", &args.http, &tokens)?;
        let resp = match bind_port("--resp", args.resp.as_deref().unwrap_or(RESP_DEFAULT), &tokens) {
            // A second node on one machine should start without naming a port that it won't use.
            Err(StartError::Bind { cause, .. })
                if args.resp.is_none() && cause.kind() == ErrorKind::AddrInUse =>
            {
                tracing::warn!(
                    "{RESP_DEFAULT} is taken, so the Redis protocol is off; choose a port with --resp"
                );
                None
            }
            bound => bound?,
        };
        Ok(Server { http, resp, tokens, tls, args: args.clone() })
    }

    pub fn http_addr(&self) -> Option<SocketAddr> {
        self.http.as_ref()?.local_addr().ok()
    }

    pub fn resp_addr(&self) -> Option<SocketAddr> {
        self.resp.as_ref()?.local_addr().ok()
    }

    /// Serves clients until `stop` resolves, then gives replies under way a moment to go out.
    pub async fn serve(self, node: Handle, stop: impl Future<Output = ()>) {
        let service = Arc::new(Service::new(node, self.tokens));
        let stop = stop.shared();
        let listener = |protocol| Listener {
            tls: self.tls.clone(),
            clients_max: self.args.max_clients as usize,
            pool: service.pool.clone(),
            metrics: service.metrics.port(protocol),
        };
        let http = async {
            let Some(socket) = self.http else { return };
            let port = http::Port::new(service.clone(), &self.args.http);
            listener("http").run(socket, move |client| port.clone().serve(client), stop.clone()).await;
        };
        let resp = async {
            let Some(socket) = self.resp else { return };
            let service = service.clone();
            listener("resp")
                .run(socket, move |client| resp::serve(service.clone(), client), stop.clone())
                .await;
        };
        tokio::join!(http, resp, stop.clone());
    }
}

fn bind_port(flag: &'static str, addr: &str, tokens: &Tokens) -> Result<Option<TcpListener>, StartError> {
    if addr == "off" {
        return Ok(None);
    }
    // A name such as localhost often has both kinds of address, and more clients try IPv4.
    let resolved = addr
        .to_socket_addrs()
        .and_then(|found| found.min_by_key(SocketAddr::is_ipv6).ok_or_else(|| ErrorKind::NotFound.into()));
    let addr = resolved.map_err(|cause| StartError::Address { flag, addr: addr.to_owned(), cause })?;
    if !addr.ip().to_canonical().is_loopback() && !tokens.are_needed() {
        return Err(StartError::NeedsToken { flag, addr });
    }
    listen(addr).map(Some).map_err(|cause| StartError::Bind { flag, addr, cause })
}

fn listen(addr: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(addr), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    // Accepted sockets inherit these.
    socket.set_tcp_nodelay(true)?;
    socket.set_keepalive(true)?;
    socket.bind(&addr.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

fn read_tokens(path: &Path, right: Right, tokens: &mut Tokens) -> Result<(), String> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string())?;
    let text = text.trim_start_matches('\u{feff}');
    if text.trim().is_empty() {
        return Err("it is empty; write a token to it, such as the output of `openssl rand -hex 32`".into());
    }
    for (token, line) in text.lines().map(str::trim).zip(1..).filter(|(token, _)| !token.is_empty()) {
        if !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(format!("line {line} must be one token of printable ASCII, with no spaces"));
        }
        if !tokens.grant(token.as_bytes(), right) {
            return Err(format!("line {line} is also in --token-file; keep each token in one file"));
        }
    }
    Ok(())
}

fn read_tls(chain_path: &Path, key_path: &Path) -> Result<TlsAcceptor, StartError> {
    fn blame<E: ToString>(path: &Path) -> impl FnOnce(E) -> StartError {
        move |cause| StartError::Tls { path: path.to_owned(), cause: cause.to_string() }
    }
    let chain =
        CertificateDer::pem_file_iter(chain_path).and_then(Iterator::collect).map_err(blame(chain_path))?;
    let key = PrivateKeyDer::from_pem_file(key_path).map_err(blame(key_path))?;
    let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(blame(chain_path))?;
    Ok(Arc::new(config).into())
}
