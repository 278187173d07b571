//! Requests to nodes, and the ways they fail.

mod doubt;
mod fence;
mod liveness;
mod rings;
mod transport;

use std::error::Error;
use std::io::{self, Read};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::header::{
    ACCEPT_ENCODING, AUTHORIZATION, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, ETAG, HeaderName,
    HeaderValue,
};
use hyper::{Method, StatusCode, Uri};
use ringkeep_core::Id;
use ringkeep_json::fence::{UNTIL_HEADER, WRITE_ID_HEADER};
use ringkeep_json::{KEY_ID_HEADER, LINEAGE_HEADER, Problem, RingId, Status};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use doubt::{DOUBT_TIME, Doubt};
use liveness::{Liveness, SILENCE_MAX};
use transport::{Transport, is_loopback};

const TIMEOUT_SECONDS: u32 = 30;
const REPLY_LEN_MAX: usize = 256 << 20;
const HEALTH_PATH: &str = "/healthz";
const STATUS_PATH: &str = "/v1/status";

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Reaching a node")]
pub struct ConnectOptions {
    /// A node's HTTP address. Repeat it to have others to fall back on, and to spread import and export
    #[arg(long, env = "RINGKEEP_NODE", value_name = "URL", value_delimiter = ',', value_parser = node_url,
          default_value = "http://127.0.0.1:7400")]
    node: Vec<Uri>,
    /// A file whose first token is sent to the node [default: the token in RINGKEEP_TOKEN]
    #[arg(long, env = "RINGKEEP_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Trust these PEM certificates for https, in place of the system's
    #[arg(long, env = "RINGKEEP_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// How long to wait for one reply
    #[arg(long, env = "RINGKEEP_TIMEOUT", value_name = "SECONDS", default_value_t = TIMEOUT_SECONDS,
          value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum HttpError {
    #[error("can't reach a node at {node}: {cause}. {}", cure(cause))]
    Unreachable { node: String, cause: String },
    #[error("{node} gave no answer: {cause}{}", if *is_write { ". The request may or may not take effect" } else { "" })]
    Silent { node: String, cause: String, is_write: bool },
    #[error("{}{}", problem.detail, if problem.status == 401 { " (pass --token-file, or set RINGKEEP_TOKEN)" } else { "" })]
    Refused { problem: Problem, is_write: bool },
    #[error(
        "{node} does not answer as a Ringkeep node ({what}); is --node its HTTP address, with https:// if it has TLS?"
    )]
    Foreign { node: String, what: String },
    #[error("the node at {node} is not in a working ring. {why}")]
    Ringless { node: String, why: String },
    #[error("the nodes of --node are in different rings")]
    MixedRings,
}

fn cure(cause: &str) -> &'static str {
    if cause.contains("certificate") {
        "Pass the certificate that signed the node's with --ca-file"
    } else if cause.contains("corrupt message") {
        "It does not speak TLS; try http://"
    } else {
        "Is it running? Name another with --node"
    }
}

/// Whether a write that got this status may yet take effect. Of the server errors, a node gives only 501 and 503 for none.
fn leaves_doubt(status: u16) -> bool {
    !matches!(status, 200..=299 | 400..=499 | 501 | 503)
}

/// Whether a reply with this status may say what the ring holds.
fn tells_of_records(status: u16) -> bool {
    matches!(status, 200..=299 | 404 | 412)
}

impl HttpError {
    pub fn status(&self) -> Option<u16> {
        match self {
            HttpError::Refused { problem, .. } => Some(problem.status),
            _ => None,
        }
    }

    pub fn has_code(&self, code: &str) -> bool {
        matches!(self, HttpError::Refused { problem, .. } if problem.code == code)
    }

    pub fn may_have_applied(&self) -> bool {
        match self {
            HttpError::Silent { is_write, .. } => *is_write,
            HttpError::Refused { problem, is_write } => *is_write && leaves_doubt(problem.status),
            _ => false,
        }
    }

    /// Whether the same request may succeed later.
    pub fn is_passing(&self) -> bool {
        match self {
            HttpError::Unreachable { .. } | HttpError::Silent { .. } | HttpError::Ringless { .. } => true,
            HttpError::Refused { problem, .. } => matches!(problem.status, 408 | 429 | 503 | 504),
            HttpError::Foreign { .. } | HttpError::MixedRings => false,
        }
    }
}

#[derive(Clone)]
pub struct Request {
    pub method: Method,
    pub path: String,
    pub header: Option<(HeaderName, HeaderValue)>,
    /// That of the key in the path, for the node to check that no proxy has rewritten it.
    pub key_id: Option<Id>,
    pub body: Bytes,
    /// Whether it may change anything, and so must not be sent twice.
    pub is_write: bool,
    /// Time allowed beyond `--timeout`.
    pub patience: Duration,
}

impl Request {
    pub fn new(method: Method, path: impl Into<String>) -> Request {
        let is_write = method != Method::GET;
        Request {
            method,
            is_write,
            path: path.into(),
            header: None,
            key_id: None,
            body: Bytes::new(),
            patience: Duration::ZERO,
        }
    }

    pub fn get(path: impl Into<String>) -> Request {
        Request::new(Method::GET, path)
    }

    pub fn post(path: &str, body: &impl Serialize) -> Request {
        Request {
            header: Some((CONTENT_TYPE, HeaderValue::from_static("application/json"))),
            body: serde_json::to_vec(body).expect("the API's types always serialize").into(),
            ..Request::new(Method::POST, path)
        }
    }
}

pub struct Reply {
    node: String,
    pub version: Option<String>,
    pub body: Bytes,
}

impl Reply {
    pub fn json<T: DeserializeOwned>(self) -> Result<T, HttpError> {
        serde_json::from_slice(&self.body)
            .map_err(|error| HttpError::Foreign { node: self.node, what: error.to_string() })
    }
}

struct Node {
    url: String,
    transport: Transport,
    liveness: Liveness,
    clocks: fence::Clocks,
    lineage: OnceLock<String>,
    contact: rings::Contact,
}

#[derive(Clone)]
pub struct Client {
    nodes: Arc<[Node]>,
    ring: Arc<rings::Chosen>,
    doubts: Arc<doubt::Doubts>,
    authorization: Option<HeaderValue>,
    timeout: Duration,
}

impl Client {
    pub fn new(options: &ConnectOptions) -> anyhow::Result<Client> {
        let timeout = Duration::from_secs(options.timeout.into());
        let nodes = options.node.iter().map(|uri| {
            let url = uri.to_string().trim_end_matches('/').to_owned();
            Ok(Node {
                url,
                liveness: Liveness::default(),
                clocks: Default::default(),
                lineage: OnceLock::new(),
                contact: Default::default(),
                transport: Transport::new(uri, options.ca_file.as_deref(), timeout)?,
            })
        });
        Ok(Client {
            nodes: nodes.collect::<anyhow::Result<_>>()?,
            ring: Arc::default(),
            doubts: Arc::default(),
            authorization: authorization(options.token_file.as_deref())?,
            timeout,
        })
    }

    /// For a node that serves plain HTTP.
    pub fn at(address: SocketAddr, token_file: Option<&Path>) -> anyhow::Result<Client> {
        let timeout = Duration::from_secs(TIMEOUT_SECONDS.into());
        let node = Node {
            url: format!("http://{address}"),
            transport: Transport::plain(timeout),
            liveness: Liveness::default(),
            clocks: Default::default(),
            lineage: OnceLock::new(),
            contact: Default::default(),
        };
        let authorization = token_file.map(|file| authorization(Some(file))).transpose()?.flatten();
        Ok(Client {
            nodes: Arc::new([node]),
            ring: Arc::default(),
            doubts: Arc::default(),
            authorization,
            timeout,
        })
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    pub async fn status(&self) -> Result<Status, HttpError> {
        self.send(&Request::get(STATUS_PATH)).await?.json()
    }

    pub async fn send(&self, request: &Request) -> Result<Reply, HttpError> {
        self.send_from(0, request).await
    }

    /// Tries each node from the `turn`th on, for as long as the request surely had no effect.
    pub async fn send_from(&self, turn: usize, request: &Request) -> Result<Reply, HttpError> {
        if let [only] = &self.nodes[..] {
            return self.send_to(only, request).await;
        }
        let mut untried: Vec<&Node> = self.nodes.iter().collect();
        untried.rotate_left(turn % self.nodes.len());
        // A node with no ring can still say why.
        let needs_ring = !request.path.starts_with(STATUS_PATH);
        let mut node = self.choose_first(&mut untried, needs_ring).await?;
        loop {
            let result = tokio::select! {
                result = self.send_to(node, request) => result,
                () = self.silence(node), if !untried.is_empty() => {
                    let cause = format!("it has been silent for {} s", SILENCE_MAX.as_secs());
                    Err(HttpError::Silent { node: node.url.clone(), cause, is_write: request.is_write })
                }
            };
            match result {
                Err(error) if error.is_passing() && !error.may_have_applied() => {
                    node = self.choose_another(&mut untried, needs_ring).await.ok_or(error)?;
                    self.refuse_mixed_rings()?;
                }
                result => return result,
            }
        }
    }

    async fn send_to(&self, to: &Node, request: &Request) -> Result<Reply, HttpError> {
        if request.path != HEALTH_PATH && !request.path.starts_with(STATUS_PATH) {
            self.confirm_ring(to).await?;
        }
        let result = match request.is_write {
            true => self.write_to(to, request).await,
            false => self.exchange(to, request, None, &mut None).await,
        };
        if result.as_ref().err().is_none_or(|error| error.status().is_some_and(tells_of_records)) {
            self.confirm_answer(to, request).await?;
        }
        result
    }

    /// Sets `run` to that of the node which answers, if it tells its clock.
    async fn exchange(
        &self,
        to: &Node,
        request: &Request,
        fence: Option<HeaderValue>,
        run: &mut Option<u64>,
    ) -> Result<Reply, HttpError> {
        let asks_for_clock = fence.is_some() || request.path == HEALTH_PATH;
        let node = || to.url.clone();
        let is_write = request.is_write;
        let silent = |cause| HttpError::Silent { node: node(), cause, is_write };
        let mut message = hyper::Request::builder()
            .method(&request.method)
            .uri(format!("{}{}", to.url, request.path))
            .body(Full::new(request.body.clone()))
            .map_err(|error| HttpError::Foreign { node: node(), what: error.to_string() })?;
        message.headers_mut().extend(request.header.clone());
        if let Some(fence) = fence {
            message.headers_mut().insert(UNTIL_HEADER, fence);
            let id = format!("{:x}", fastrand::u64(..)).try_into().expect("hex digits suit a header");
            message.headers_mut().insert(WRITE_ID_HEADER, id);
        }
        if let Some(id) = request.key_id {
            let id = String::from(RingId(id)).try_into().expect("hex digits suit a header");
            message.headers_mut().insert(KEY_ID_HEADER, id);
        }
        if request.method == Method::PUT {
            message.headers_mut().insert(CONTENT_LENGTH, request.body.len().into());
        }
        message.headers_mut().extend(self.authorization.clone().map(|token| (AUTHORIZATION, token)));
        if let Some(lineage) = to.lineage.get().and_then(|lineage| HeaderValue::try_from(lineage).ok()) {
            message.headers_mut().insert(LINEAGE_HEADER, lineage);
        }
        let names_ring = message.headers().contains_key(LINEAGE_HEADER);
        // On one machine, compressing costs more time than it saves.
        if !is_loopback(message.uri()) {
            message.headers_mut().insert(ACCEPT_ENCODING, HeaderValue::from_static("zstd"));
        }

        let exchange = async {
            let response = to.transport.send(message).await.map_err(|error| match root_cause(&error) {
                cause if error.is_connect() => HttpError::Unreachable { node: node(), cause },
                what if is_not_http(&error) && !is_write => HttpError::Foreign { node: node(), what },
                cause => silent(cause),
            })?;
            let (head, body) = response.into_parts();
            let body = Limited::new(body, REPLY_LEN_MAX).collect().await;
            Ok((head, body.map_err(|error| silent(root_cause(&*error)))?.to_bytes()))
        };
        let wait = self.timeout + request.patience;
        let timed = tokio::time::timeout(wait, exchange).await;
        to.contact.note(matches!(&timed, Ok(Ok((head, _))) if head.status != StatusCode::BAD_GATEWAY));
        let (head, body) = timed.map_err(|_| silent(format!("{} s passed", wait.as_secs())))??;

        to.liveness.note_answer();
        if names_ring && tells_of_records(head.status.as_u16()) && !head.headers.contains_key(LINEAGE_HEADER)
        {
            to.contact.note_unchecked();
        }
        if asks_for_clock {
            *run = to.clocks.note(&head.headers, head.status.is_server_error());
        }
        let body = match head.headers.get(CONTENT_ENCODING) {
            Some(coding) if coding == "zstd" => {
                unpack(&body, REPLY_LEN_MAX).map_err(|error| silent(error.to_string()))?
            }
            _ => body,
        };
        if head.status.is_success() {
            let etag = head.headers.get(ETAG).and_then(|etag| etag.to_str().ok());
            return Ok(Reply { node: node(), version: etag.map(|etag| etag.trim_matches('"').into()), body });
        }
        Err(match serde_json::from_slice(&body) {
            Ok(problem) => HttpError::Refused { problem, is_write },
            // A reverse proxy's error says nothing of what the node did.
            Err(_) if head.status.is_server_error() || is_write && leaves_doubt(head.status.as_u16()) => {
                silent(format!("HTTP {}", head.status))
            }
            Err(_) => HttpError::Foreign { node: node(), what: format!("HTTP {}", head.status) },
        })
    }
}

fn unpack(packed: &[u8], len_max: usize) -> io::Result<Bytes> {
    let mut plain = Vec::new();
    zstd::Decoder::with_buffer(packed)?.take(len_max as u64 + 1).read_to_end(&mut plain)?;
    (plain.len() <= len_max).then(|| plain.into()).ok_or_else(|| io::Error::other("its reply is too long"))
}

fn is_not_http(error: &dyn Error) -> bool {
    error.source().and_then(|source| source.downcast_ref()).is_some_and(hyper::Error::is_parse)
}

fn root_cause(error: &(dyn Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}

fn authorization(token_file: Option<&Path>) -> anyhow::Result<Option<HeaderValue>> {
    let text = match token_file {
        Some(path) => std::fs::read_to_string(path)
            .with_context(|| format!("can't read --token-file {}", path.display()))?,
        None => std::env::var("RINGKEEP_TOKEN").unwrap_or_default(),
    };
    let mut lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    let Some(token) = lines.find(|line| !line.is_empty() && !line.starts_with('#')) else {
        ensure!(token_file.is_none(), "--token-file holds no token");
        return Ok(None);
    };
    let mut header =
        HeaderValue::try_from(format!("Bearer {token}")).context("the token has a control character")?;
    header.set_sensitive(true);
    Ok(Some(header))
}

fn node_url(text: &str) -> Result<Uri, &'static str> {
    let url = if text.contains("://") { text.parse() } else { format!("http://{text}").parse::<Uri>() };
    url.ok()
        .filter(|url| matches!(url.scheme_str(), Some("http" | "https")) && url.query().is_none())
        .filter(|url| {
            // `Uri` takes a port that is out of range for no port at all.
            let has_bad_port = |text: &str| url.port().is_none() && Some(text) != url.host();
            url.authority().is_some_and(|at| !at.as_str().contains('@') && !has_bad_port(at.as_str()))
        })
        .ok_or("give a URL such as http://127.0.0.1:7400")
}

#[test]
fn a_compressed_reply_must_be_whole_and_within_the_limit() {
    let packed = zstd::bulk::compress(&[7; 5000], 1).unwrap();
    assert_eq!(unpack(&packed, 5000).unwrap(), [7; 5000][..]);
    assert!(unpack(&packed, 4999).is_err() && unpack(&packed[..packed.len() - 1], 5000).is_err());
}
