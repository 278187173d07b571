//! HTTP to a node: a connection for the load, and one-off reads of `/readyz`, `/v1/status` and the like.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::http::request::Builder;
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

const BODY_LEN_MAX: usize = 16 << 20;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const READ_TIMEOUT: Duration = Duration::from_secs(12);

pub(crate) struct Connection {
    sender: SendRequest<Full<Bytes>>,
    host: header::HeaderValue,
}

impl Connection {
    pub async fn open(addr: SocketAddr) -> Result<Connection> {
        let (sender, driver) = http1::handshake(TokioIo::new(connect(addr).await?)).await?;
        tokio::spawn(driver);
        Ok(Connection { sender, host: addr.to_string().try_into()? })
    }

    pub async fn is_usable(&mut self) -> bool {
        self.sender.ready().await.is_ok()
    }

    pub async fn send(&mut self, request: Builder, body: Vec<u8>) -> Result<Response<Bytes>> {
        let request = request.header(header::HOST, &self.host).body(body.into())?;
        let (head, body) = self.sender.send_request(request).await?.into_parts();
        let body = Limited::new(body, BODY_LEN_MAX).collect().await.map_err(anyhow::Error::from_boxed)?;
        Ok(Response::from_parts(head, body.to_bytes()))
    }
}

pub(crate) async fn connect(addr: SocketAddr) -> std::io::Result<TcpStream> {
    let stream = TcpStream::connect(addr).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

pub(crate) fn request(method: Method, path: String, token: Option<&str>) -> Builder {
    let request = Request::builder().method(method).uri(path);
    match token {
        Some(token) => request.header(header::AUTHORIZATION, format!("Bearer {token}")),
        None => request,
    }
}

async fn fetch(addr: SocketAddr, path: &str, token: Option<&str>, wait: Duration) -> Result<Response<Bytes>> {
    let fetch = async {
        Connection::open(addr).await?.send(request(Method::GET, path.to_owned(), token), vec![]).await
    };
    tokio::time::timeout(wait, fetch).await?
}

/// A node that is cut off still counts, so that a run with faults sees what its clients would.
pub(crate) async fn probe(addr: SocketAddr, token: Option<&str>) -> bool {
    fetch(addr, "/readyz?local=true", token, PROBE_TIMEOUT)
        .await
        .is_ok_and(|reply| reply.status() == StatusCode::OK)
}

pub fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime starts")
}

/// Blocks for 2 s at most.
pub fn is_ready(addr: SocketAddr) -> bool {
    runtime().block_on(probe(addr, None))
}

/// The body of a 200 reply. Blocks.
pub fn get_text(addr: SocketAddr, path: &str) -> Result<String> {
    let reply = runtime().block_on(fetch(addr, path, None, READ_TIMEOUT));
    let reply = reply.with_context(|| format!("no answer from http://{addr}{path}"))?;
    let body = String::from_utf8_lossy(reply.body()).into_owned();
    ensure!(reply.status() == StatusCode::OK, "http://{addr}{path} answered {}: {body:?}", reply.status());
    Ok(body)
}

pub fn get_json<T: serde::de::DeserializeOwned>(addr: SocketAddr, path: &str) -> Result<T> {
    serde_json::from_str(&get_text(addr, path)?).with_context(|| format!("bad JSON from http://{addr}{path}"))
}
