//! Checks the flags, binds the ports and runs them.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;

use futures_util::FutureExt;
use ringkeep_node::{Handle, Moment};
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, Socket, Type};

use crate::arrival::BACKLOG;
use crate::credentials::{Credentials, Current, Source};
use crate::listener::Listener;
use crate::local_user::LocalUsers;
use crate::service::Service;
use crate::{Args, http, resp};

const RESP_DEFAULT: &str = "127.0.0.1:7401";
/// Left to itself, the kernel takes in megabytes of a long pipeline, which would be overdue before their turn.
const RESP_SOCKET_BYTES: usize = 64 << 10;
const CLIENTS_USUAL: u64 = 4096;
/// The descriptors that clients leave to the store and to peers.
const FILES_RESERVED: u64 = 400;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{flag} {addr:?} is not an address ({cause}); give one such as 127.0.0.1:7400, or `off`")]
    Address { flag: &'static str, addr: String, cause: io::Error },
    #[error(
        "{flag} {addr} can be reached from other machines, so clients need a token; \
         add --token-file, or use a loopback address"
    )]
    NeedsToken { flag: &'static str, addr: SocketAddr },
    #[error(
        "{flag} {addr} can be reached from other machines, and tokens would cross the network in the clear; \
         add --tls-cert and --tls-key, or --allow-plaintext on a network that you trust"
    )]
    NeedsTls { flag: &'static str, addr: SocketAddr },
    #[error("cannot tell this machine's users apart ({0}); allow netlink sockets, or add --token-file")]
    LocalUsers(io::Error),
    #[error("cannot listen on {addr} ({cause}); choose another address with {flag}")]
    Bind { flag: &'static str, addr: SocketAddr, cause: io::Error },
    #[error("cannot use the token file {}: {cause}", path.display())]
    Tokens { path: PathBuf, cause: String },
    #[error("cannot use {} for TLS ({cause}); give a PEM certificate chain and its PEM private key", path.display())]
    Tls { path: PathBuf, cause: String },
}

/// The client ports, bound but not yet answering.
pub struct Server {
    http: Option<Bound>,
    resp: Option<Bound>,
    bound_at: Moment,
    credentials: Current,
    args: Args,
}

struct Bound {
    socket: TcpListener,
    local_users: Option<LocalUsers>,
}

impl Server {
    /// Checks the flags and binds the ports. Call it before the node starts, so that a mistake costs nothing.
    pub fn bind(args: &Args) -> Result<Server, StartError> {
        let http = resolve("--http", &args.http)?;
        let resp = resolve("--resp", args.resp.as_deref().unwrap_or(RESP_DEFAULT))?;
        let mut ports = http.into_iter().chain(resp);
        let exposed = ports.find(|(_, addr)| !addr.ip().to_canonical().is_loopback());
        let source = Source { args: args.clone(), is_exposed: exposed.is_some() };
        let credentials = source.read()?;
        let Credentials { tokens, tls } = &credentials;
        if let Some((flag, addr)) = exposed {
            if !tokens.are_needed() {
                return Err(StartError::NeedsToken { flag, addr });
            }
            if tls.is_none() && !args.allow_plaintext {
                return Err(StartError::NeedsTls { flag, addr });
            }
        }
        let bound_at = Moment::now();
        let bind = |(flag, addr), socket_bytes| {
            let socket =
                listen(addr, socket_bytes).map_err(|cause| StartError::Bind { flag, addr, cause })?;
            let local_users = (!tokens.are_needed()).then(LocalUsers::open).transpose();
            Ok(Bound { socket, local_users: local_users.map_err(StartError::LocalUsers)? })
        };
        let http = http.map(|port| bind(port, None)).transpose()?;
        let resp = match resp.map(|port| bind(port, Some(RESP_SOCKET_BYTES))).transpose() {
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
        Ok(Server {
            http,
            resp,
            bound_at,
            credentials: Current::new(source, credentials),
            args: args.clone(),
        })
    }

    /// Reads the token and TLS files again each time that it is called. After an error the old ones stay in force.
    pub fn reloader(&self) -> impl Fn() -> Result<(), StartError> + Clone + Send + use<> {
        let credentials = self.credentials.clone();
        move || credentials.reload()
    }

    /// For HTTP and for Redis. If files are short, HTTP has those past the usual number, as it takes one a request.
    fn clients_max(&self) -> [usize; 2] {
        let wanted = self.args.max_clients.map_or(CLIENTS_USUAL, u64::from);
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let room = files.saturating_sub(FILES_RESERVED).max(files / 8);
        let resp = (room / 2).min(CLIENTS_USUAL.max(room.saturating_sub(wanted)));
        let rooms = if self.http.is_some() && self.resp.is_some() { [room - resp, resp] } else { [room; 2] };
        let [http, resp] = rooms.map(|room| room.clamp(1, wanted));
        if resp < wanted {
            tracing::info!(
                "this process may open {files} files, so it keeps {http} connections of HTTP and {resp} of Redis at most"
            );
        }
        [http as usize, resp as usize]
    }

    pub fn http_addr(&self) -> Option<SocketAddr> {
        self.http.as_ref()?.socket.local_addr().ok()
    }

    pub fn resp_addr(&self) -> Option<SocketAddr> {
        self.resp.as_ref()?.socket.local_addr().ok()
    }

    /// Serves clients until `stop` resolves, then gives replies under way a moment to go out.
    pub async fn serve(self, node: Handle, stop: impl Future<Output = ()>) {
        let [http_max, resp_max] = self.clients_max();
        let service = Arc::new(Service::new(node, self.credentials.clone(), &self.args));
        let stop = stop.shared();
        let listener = |protocol, limit, clients_max, local_users| Listener {
            local_users,
            bound_at: self.bound_at,
            limit,
            credentials: self.credentials.clone(),
            clients_max,
            pool: service.pool.clone(),
            dates_voided: service.node.dates_voided(),
            metrics: service.metrics.port(protocol),
        };
        let http = async {
            let Some(Bound { socket, local_users }) = self.http else { return };
            let port = http::Port::new(service.clone(), &self.args.http);
            listener("http", service.http_limit, http_max, local_users)
                .run(socket, move |client| port.clone().serve(client), stop.clone())
                .await;
        };
        let resp = async {
            let Some(Bound { socket, local_users }) = self.resp else { return };
            let service = service.clone();
            listener("resp", service.resp_limit, resp_max, local_users)
                .run(socket, move |client| resp::serve(service.clone(), client), stop.clone())
                .await;
        };
        tokio::join!(http, resp, stop.clone());
    }
}

fn resolve(flag: &'static str, addr: &str) -> Result<Option<(&'static str, SocketAddr)>, StartError> {
    if addr == "off" {
        return Ok(None);
    }
    // A name such as localhost often has both kinds of address, and more clients try IPv4.
    let resolved = addr
        .to_socket_addrs()
        .and_then(|found| found.min_by_key(SocketAddr::is_ipv6).ok_or_else(|| ErrorKind::NotFound.into()));
    let addr = resolved.map_err(|cause| StartError::Address { flag, addr: addr.to_owned(), cause })?;
    Ok(Some((flag, addr)))
}

/// Linux wakes a writer only once much of what waits has gone. With megabytes waiting, a slow reader would seem to take none.
#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 256 << 10;

fn listen(addr: SocketAddr, socket_bytes: Option<usize>) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(addr), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    // Accepted sockets inherit these.
    socket.set_tcp_nodelay(true)?;
    socket.set_keepalive(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
    socket_bytes.map(|bytes| socket.set_recv_buffer_size(bytes)).transpose()?;
    socket.bind(&addr.into())?;
    socket.listen(BACKLOG.into())?;
    Ok(socket.into())
}

/// A connection is closed once a write has been blocked for 30 s.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_reader_of_20_kb_a_second_unblocks_its_writer_in_time() {
    use std::io::Read;
    use std::time::Duration;

    let listener =
        tokio::net::TcpListener::from_std(listen(([127, 0, 0, 1], 0).into(), None).unwrap()).unwrap();
    let mut reader = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (writer, _) = listener.accept().await.unwrap();
    let is_writable = async |wait| tokio::time::timeout(wait, writer.writable()).await.is_ok();
    while is_writable(Duration::from_millis(200)).await {
        while writer.try_write(&[0; 20_000]).is_ok() {}
    }
    // It may run dry first.
    reader.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let _ = reader.read_exact(&mut vec![0; 25 * 20_000]);
    assert!(is_writable(Duration::from_secs(5)).await);
}
