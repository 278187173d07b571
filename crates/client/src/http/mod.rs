//! Requests to nodes.

mod doubt;
mod error;
mod exchange;
mod fence;
mod liveness;
mod proof;
mod rings;
mod since;
mod transport;
mod tries;
mod writes;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue};
use hyper::{Method, Uri};
use ringkeep_core::Id;
use ringkeep_json::Status;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use error::{Foreign, HttpError};
use exchange::Fencing;
use liveness::{Liveness, SILENCE_MAX};
pub use rings::Reach;
pub use since::Since;
use transport::Transport;

const TIMEOUT_SECONDS: u32 = 30;
const STATUS_PATH: &str = "/v1/status";

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Reaching a node")]
pub struct ConnectOptions {
    /// A node's HTTP address. Repeat it to have others to fall back on, and to spread import and export
    /// [default: http://127.0.0.1:7400]
    #[arg(long, env = "RINGKEEP_NODE", value_name = "URL", value_delimiter = ',', value_parser = node_url)]
    #[allow(rustdoc::bare_urls, reason = "it is the flag's help")]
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

impl ConnectOptions {
    pub fn names_a_node(&self) -> bool {
        !self.node.is_empty()
    }
}

#[derive(Clone)]
pub struct Request {
    pub method: Method,
    pub path: String,
    pub headers: Vec<(HeaderName, HeaderValue)>,
    /// That of the key in the path, for the node to check that no proxy has rewritten it.
    pub key_id: Option<Id>,
    pub body: Bytes,
    /// Whether it may change anything, and so must not be sent twice.
    pub is_write: bool,
    /// Whether any node behind a balancer may take it, and not only the one that was greeted.
    pub may_repeat: bool,
    /// For a write with idempotency keys: no try that may have been applied was sent before this.
    pub first_try: Option<Since>,
    /// Time allowed beyond `--timeout`.
    pub patience: Duration,
}

impl Request {
    pub fn new(method: Method, path: impl Into<String>) -> Request {
        let is_write = method != Method::GET;
        Request {
            method,
            is_write,
            may_repeat: false,
            first_try: None,
            path: path.into(),
            headers: Vec::new(),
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
            headers: vec![(CONTENT_TYPE, HeaderValue::from_static("application/json"))],
            body: serde_json::to_vec(body).expect("the API's types always serialize").into(),
            ..Request::new(Method::POST, path)
        }
    }
}

pub struct Reply {
    node: String,
    /// When the request went, after any wait for a proxy.
    pub sent: Instant,
    pub version: Option<String>,
    /// How long a batch waited for its slowest items, once most had their outcomes.
    pub tail: Duration,
    /// By the node's clock.
    pub date: Option<std::time::SystemTime>,
    pub body: Bytes,
}

impl Reply {
    pub fn json<T: DeserializeOwned>(self) -> Result<T, HttpError> {
        serde_json::from_slice(&self.body).map_err(|error| HttpError::Foreign {
            node: self.node,
            reply: Foreign::Unreadable(error.to_string()),
            is_in_doubt: false,
        })
    }
}

struct Node {
    url: String,
    transport: Transport,
    liveness: Liveness,
    clocks: fence::Clocks,
    lineage: OnceLock<String>,
}

impl Node {
    fn new(url: String, transport: Transport) -> Node {
        Node {
            url,
            transport,
            liveness: Default::default(),
            clocks: Default::default(),
            lineage: OnceLock::new(),
        }
    }

    fn foreign(&self, reply: Foreign, is_in_doubt: bool) -> HttpError {
        HttpError::Foreign { node: self.url.clone(), reply, is_in_doubt }
    }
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
        let local = [Uri::from_static("http://127.0.0.1:7400")];
        let uris = if options.names_a_node() { &options.node[..] } else { &local };
        let nodes = uris.iter().map(|uri| {
            let url = uri.to_string().trim_end_matches('/').to_owned();
            Ok(Node::new(url, Transport::new(uri, options.ca_file.as_deref(), timeout)?))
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
        let node = Node::new(format!("http://{address}"), Transport::plain(timeout));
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
        let give_up = Instant::now() + self.timeout;
        let is_worth_it = |wait| wait < give_up - Instant::now();
        loop {
            match self.try_each_from(turn, request).await {
                Err(error) if error.wait().is_some_and(is_worth_it) && !error.may_have_applied() => {}
                result => return result,
            }
        }
    }

    /// Waits for that node, however much sooner another would answer.
    pub async fn send_only_to(&self, turn: usize, request: &Request) -> Result<Reply, HttpError> {
        if self.nodes.len() == 1 {
            return self.send_from(turn, request).await;
        }
        let node = &self.nodes[turn];
        let send = async { self.send_to(self.choose_first(&mut vec![node], true).await?, request).await };
        tokio::select! {
            result = send => result,
            error = self.silent(node, request) => Err(error),
        }
    }

    async fn silent(&self, node: &Node, request: &Request) -> HttpError {
        self.silence(node).await;
        let cause = format!("it has been silent for {} s", SILENCE_MAX.as_secs());
        HttpError::Silent { node: node.url.clone(), cause, is_write: request.is_write }
    }

    async fn try_each_from(&self, turn: usize, request: &Request) -> Result<Reply, HttpError> {
        if let [only] = &self.nodes[..] {
            return self.send_to(only, request).await;
        }
        let mut untried: Vec<&Node> = self.nodes.iter().collect();
        untried.rotate_left(turn % self.nodes.len());
        // A node with no ring can still say why.
        let needs_ring = !request.path.starts_with(STATUS_PATH);
        let mut node = self.choose_first(&mut untried, needs_ring).await?;
        let mut refusal = None;
        loop {
            let result = tokio::select! {
                result = self.send_to(node, request) => result,
                error = self.silent(node, request), if !untried.is_empty() => Err(error),
            };
            let error = match result {
                Err(error) if error.is_passing() && !error.may_have_applied() => error,
                // A write goes without its key only if no node that answers takes it.
                Err(error @ HttpError::TakesNoKeys { .. }) => {
                    untried.retain(|node| node.liveness.is_answering());
                    refusal.take().unwrap_or(error)
                }
                result => return result,
            };
            let Some(another) = self.choose_another(&mut untried, needs_ring).await else {
                return Err(error);
            };
            (node, refusal) = (another, Some(error).filter(|it| it.status().is_some()).or(refusal));
            self.refuse_mixed_rings()?;
        }
    }

    async fn send_to(&self, to: &Node, request: &Request) -> Result<Reply, HttpError> {
        if request.is_write { self.write_to(to, request).await } else { self.read_from(to, request).await }
    }

    async fn read_from(&self, to: &Node, request: &Request) -> Result<Reply, HttpError> {
        self.exchange(to, request, Fencing::None, &mut None).await
    }
}

fn authorization(token_file: Option<&Path>) -> anyhow::Result<Option<HeaderValue>> {
    let text = match token_file {
        Some(path) => std::fs::read_to_string(path)
            .with_context(|| format!("can't read --token-file {}", path.display()))?,
        None => std::env::var("RINGKEEP_TOKEN").unwrap_or_default(),
    };
    let lines = text.trim_start_matches('\u{feff}').lines();
    let Some(token) =
        lines.filter_map(|line| line.split_whitespace().next()).find(|word| !word.starts_with('#'))
    else {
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
