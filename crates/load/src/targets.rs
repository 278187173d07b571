//! The nodes that load may enter through, which can change while it runs.
//!
//! In a file, each line is `HTTP_ADDR RESP_ADDR`, and ends in ` killed` for a node that was just killed.

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use parking_lot::Mutex;

/// A node's client ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Endpoint {
    pub http: SocketAddr,
    pub resp: SocketAddr,
}

impl FromStr for Endpoint {
    type Err = anyhow::Error;

    /// `HTTP_ADDR RESP_ADDR`, or `HTTP_ADDR` alone if the Redis protocol is on the next port.
    fn from_str(text: &str) -> Result<Endpoint> {
        let parse = |addr: &str| {
            addr.parse::<SocketAddr>().with_context(|| format!("{addr:?} is not an IP address and port"))
        };
        let (first, second) = text.split_once(' ').unzip();
        let http = parse(first.unwrap_or(text))?;
        let next_port = SocketAddr::new(http.ip(), http.port().wrapping_add(1));
        Ok(Endpoint { http, resp: second.map_or(Ok(next_port), parse)? })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Unready,
    Ready,
    /// Another store's server, which is taken to be ready.
    Unprobed,
    Killed,
}

/// A shared handle. Load probes `/readyz` on each node, and draws evenly from those that answer 200.
#[derive(Clone, Default)]
pub struct Targets {
    nodes: Arc<Mutex<BTreeMap<Endpoint, State>>>,
    changes: Arc<AtomicU64>,
    file: Option<Arc<PathBuf>>,
}

impl Targets {
    pub fn new(endpoints: impl IntoIterator<Item = Endpoint>) -> Targets {
        let targets = Targets::default();
        endpoints.into_iter().for_each(|endpoint| targets.add(endpoint));
        targets
    }

    /// Targets that follow a file as it changes.
    pub fn from_file(path: &Path) -> Result<Targets> {
        let targets = Targets { file: Some(Arc::new(path.to_owned())), ..Targets::default() };
        targets.reload()?;
        Ok(targets)
    }

    pub fn add(&self, endpoint: Endpoint) {
        self.change(|nodes| nodes.insert(endpoint, State::Unready));
    }

    pub fn add_unprobed(&self, endpoint: Endpoint) {
        self.change(|nodes| nodes.insert(endpoint, State::Unprobed));
    }

    /// No more requests go to this node. Any that it then fails still count as failures.
    pub fn remove(&self, endpoint: Endpoint) {
        self.change(|nodes| nodes.remove(&endpoint));
    }

    /// Call just before a kill, so that the requests which die with the node are counted apart.
    pub fn mark_killed(&self, endpoint: Endpoint) {
        self.change(|nodes| nodes.insert(endpoint, State::Killed));
    }

    /// Every node that is to be probed, and whether it was ready when last probed.
    pub fn live(&self) -> Vec<(Endpoint, bool)> {
        let nodes = self.nodes.lock();
        let live = nodes.iter().filter(|(_, state)| matches!(state, State::Ready | State::Unready));
        live.map(|(endpoint, state)| (*endpoint, *state == State::Ready)).collect()
    }

    pub fn ready(&self) -> Vec<Endpoint> {
        let nodes = self.nodes.lock();
        let ready = nodes.iter().filter(|(_, state)| matches!(state, State::Ready | State::Unprobed));
        ready.map(|(endpoint, _)| *endpoint).collect()
    }

    /// Replaces the file in one step, so that a reader never sees half of it.
    pub fn save(&self, path: &Path) -> Result<()> {
        let mut text = String::new();
        for (Endpoint { http, resp }, state) in self.nodes.lock().iter() {
            writeln!(text, "{http} {resp}{}", if *state == State::Killed { " killed" } else { "" })?;
        }
        let draft = path.with_added_extension("new");
        std::fs::write(&draft, text)
            .and_then(|()| std::fs::rename(&draft, path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub(crate) fn reload(&self) -> Result<()> {
        let Some(path) = self.file.as_deref() else { return Ok(()) };
        self.change(|nodes| {
            let text = std::fs::read_to_string(path)?;
            let lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
            let listed = lines.map(|line| {
                if let Some(killed) = line.strip_suffix(" killed") {
                    return Ok((killed.parse()?, State::Killed));
                }
                let endpoint = line.parse()?;
                let known = nodes.get(&endpoint).filter(|state| **state != State::Killed);
                Ok((endpoint, known.copied().unwrap_or(State::Unready)))
            });
            *nodes = listed.collect::<Result<_>>()?;
            anyhow::Ok(())
        })
        .with_context(|| format!("cannot read the node list {}", path.display()))
    }

    pub(crate) fn was_killed(&self, endpoint: Endpoint) -> bool {
        let marked = || self.nodes.lock().get(&endpoint) == Some(&State::Killed);
        marked() || (self.reload().is_ok() && marked())
    }

    pub fn set_ready(&self, endpoint: Endpoint, ready: bool) {
        let (from, to) = if ready { (State::Unready, State::Ready) } else { (State::Ready, State::Unready) };
        if let Some(state) = self.nodes.lock().get_mut(&endpoint).filter(|state| **state == from) {
            *state = to;
            self.changes.fetch_add(1, Ordering::Release);
        }
    }

    /// Moves whenever [`Targets::ready`] may have changed.
    pub(crate) fn changes(&self) -> u64 {
        self.changes.load(Ordering::Acquire)
    }

    fn change<T>(&self, edit: impl FnOnce(&mut BTreeMap<Endpoint, State>) -> T) -> T {
        let result = edit(&mut self.nodes.lock());
        self.changes.fetch_add(1, Ordering::Release);
        result
    }
}
