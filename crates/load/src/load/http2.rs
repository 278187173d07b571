//! Connections of HTTP/2. Another is opened whenever all are full, so that no request waits in the generator.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use h2::client::SendRequest;
use hyper::http::request::Builder;
use hyper::http::uri::{Authority, Scheme};
use hyper::{Request, Response, Uri, header};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::sync::OnceCell;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::history::Failure;

const STREAMS_MAX: usize = 1000;
const WINDOW_BYTES: u32 = 16 << 20;
const PIPE_BYTES: usize = 256 << 10;

/// Each request in flight has a reference to it.
struct Connection {
    sender: OnceCell<SendRequest<Bytes>>,
    authority: Authority,
    is_broken: Cell<bool>,
}

#[derive(Clone, Debug)]
pub struct Tls(Arc<ClientConfig>);

impl Tls {
    pub fn trusting(certificate_der: &[u8]) -> anyhow::Result<Tls> {
        let mut roots = RootCertStore::empty();
        roots.add(certificate_der.into())?;
        let builder = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?;
        let mut config = builder.with_root_certificates(roots).with_no_client_auth();
        config.alpn_protocols.push(b"h2".into());
        Ok(Tls(config.into()))
    }
}

pub struct Pool {
    open: RefCell<HashMap<SocketAddr, Vec<Rc<Connection>>>>,
    tls: Option<Tls>,
}

impl Pool {
    pub fn new(tls: Option<Tls>) -> Pool {
        Pool { open: RefCell::default(), tls }
    }

    fn take(&self, addr: SocketAddr) -> Rc<Connection> {
        let mut pool = self.open.borrow_mut();
        let open = pool.entry(addr).or_default();
        open.retain(|connection| !connection.is_broken.get());
        open.iter().find(|it| Rc::strong_count(it) <= STREAMS_MAX).cloned().unwrap_or_else(|| {
            let authority = addr.to_string().try_into().expect("an address is an authority");
            let connection =
                Rc::new(Connection { sender: OnceCell::new(), authority, is_broken: false.into() });
            open.push(connection.clone());
            connection
        })
    }

    pub async fn exchange(
        &self,
        addr: SocketAddr,
        head: Builder,
        body: Vec<u8>,
    ) -> Result<Response<Bytes>, Failure> {
        let connection = self.take(addr);
        let head = if body.is_empty() { head } else { head.header(header::CONTENT_LENGTH, body.len()) };
        let mut request = head.body(()).map_err(|_| Failure::Unexpected)?;
        let mut target = std::mem::take(request.uri_mut()).into_parts();
        (target.scheme, target.authority) = (Some(Scheme::HTTP), Some(connection.authority.clone()));
        *request.uri_mut() = Uri::from_parts(target).map_err(|_| Failure::Unexpected)?;
        let sender = connection.sender.get_or_try_init(|| Box::pin(open(addr, self.tls.clone()))).await;
        let sender = sender.map_err(|_| Failure::Unreachable)?.clone().ready().await;
        let sender =
            sender.inspect_err(|_| connection.is_broken.set(true)).map_err(|_| Failure::Unreachable)?;
        send(sender, request, body).await.map_err(|error| {
            connection.is_broken.set(connection.is_broken.get() || !error.is_reset());
            // Only streams past the last one that a GOAWAY names get that error, and the server has begun none of them.
            let is_turned_away =
                error.is_go_away() && error.is_remote() && error.reason() == Some(h2::Reason::NO_ERROR);
            let is_refused = is_turned_away || error.reason() == Some(h2::Reason::REFUSED_STREAM);
            if is_refused { Failure::Refused } else { Failure::Disconnected }
        })
    }
}

async fn send(
    mut sender: SendRequest<Bytes>,
    request: Request<()>,
    body: Vec<u8>,
) -> Result<Response<Bytes>, h2::Error> {
    let (reply, mut stream) = sender.send_request(request, body.is_empty())?;
    if !body.is_empty() {
        stream.send_data(body.into(), true)?;
    }
    let ((head, mut stream), mut body) = (reply.await?.into_parts(), Vec::new());
    while let Some(data) = stream.data().await.transpose()? {
        stream.flow_control().release_capacity(data.len())?;
        body.extend_from_slice(&data);
    }
    Ok(Response::from_parts(head, body.into()))
}

async fn open(addr: SocketAddr, tls: Option<Tls>) -> anyhow::Result<SendRequest<Bytes>> {
    let stream = crate::http::connect(addr).await?;
    let Some(Tls(config)) = tls else { return greet(stream.into_split()).await };
    greet(tokio::io::split(TlsConnector::from(config).connect(addr.ip().into(), stream).await?)).await
}

/// The library flushes each body. Through a pipe, all that is sent together takes one system call.
async fn greet(
    (reader, mut writer): (impl AsyncRead + Send + Unpin + 'static, impl AsyncWrite + Send + Unpin + 'static),
) -> anyhow::Result<SendRequest<Bytes>> {
    let (outlet, inlet) = tokio::io::duplex(PIPE_BYTES);
    let mut outlet = BufReader::with_capacity(PIPE_BYTES, outlet);
    tokio::spawn(async move { tokio::io::copy_buf(&mut outlet, &mut writer).await });
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
    let (sender, driver) = builder.handshake(tokio::io::join(reader, inlet)).await?;
    tokio::spawn(driver);
    Ok(sender)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_goaway_refuses_only_the_streams_past_its_last() {
        const HEADERS: u8 = 1;
        for (last, failure) in [(0, Failure::Refused), (1, Failure::Disconnected)] {
            let port = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let server = async {
                let mut socket = port.accept().await?.0;
                socket.write_all(&[0, 0, 0, 4, 0, 0, 0, 0, 0]).await?;
                socket.read_exact(&mut [0; 24]).await?;
                let mut head = [0; 9];
                while head[3] != HEADERS {
                    socket.read_exact(&mut head).await?;
                    socket.read_exact(&mut vec![0; head[2].into()]).await?;
                }
                socket.write_all(&[0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, last, 0, 0, 0, 0]).await?;
                socket.shutdown().await.map(|()| socket)
            };
            let (pool, addr) = (Pool::new(None), port.local_addr().unwrap());
            let (socket, reply) = tokio::join!(server, pool.exchange(addr, Builder::new(), Vec::new()));
            socket.unwrap();
            assert_eq!(reply.err(), Some(failure));
        }
    }
}
