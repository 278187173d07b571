//! Keeping a command to one ring, whichever of its nodes answer, and whenever they do.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::join_all;
use ringkeep_json::Status;
use tokio::time::timeout;

use super::liveness::HEAD_START;
use super::{Client, HttpError, Node, Request, STATUS_PATH};

/// The ring of the first node to name one.
#[derive(Default)]
pub struct Chosen(OnceLock<String>);

impl Chosen {
    pub fn lineage(&self) -> Option<&str> {
        self.0.get().map(String::as_str)
    }
}

/// No other node takes over an address within this time, unless a request fails meanwhile.
const GAP_MAX: Duration = Duration::from_secs(1);
/// The paths whose replies are about records start so.
const RECORD_PATHS: [&str; 3] = ["/v1/keys", "/v1/batch/", "/v1/list"];

/// An address may come to lead to a node of release 0.2.0, which serves requests that are meant for any ring.
#[derive(Default)]
pub struct Contact {
    /// When the node last answered, if it has done so with no break since it named its ring.
    last: Mutex<Option<Instant>>,
    /// Whether it has answered without checking which ring was meant.
    is_unchecked: AtomicBool,
}

impl Contact {
    fn lock(&self) -> MutexGuard<'_, Option<Instant>> {
        let mut last = self.last.lock().expect("nothing panics under this lock");
        last.take_if(|at| at.elapsed() >= GAP_MAX);
        last
    }

    pub fn note_unchecked(&self) {
        self.is_unchecked.store(true, Relaxed);
    }

    pub fn note(&self, is_answered: bool) {
        let last = &mut *self.lock();
        *last = last.filter(|_| is_answered).map(|_| Instant::now());
    }
}

impl Client {
    /// The lasting name of the ring. From here on, no node of another is used.
    pub async fn ring(&self) -> anyhow::Result<String> {
        match &self.nodes[..] {
            [only] => self.learn_ring(only).await?,
            all => drop(self.choose_first(&mut all.iter().collect(), true).await?),
        }
        self.ring.lineage().map(String::from).context("--node names no node")
    }

    pub(super) async fn learn_ring(&self, node: &Node) -> Result<(), HttpError> {
        match node.lineage.get() {
            Some(_) => Ok(()),
            None => self.ask_ring(node).await,
        }
    }

    pub(super) async fn confirm_ring(&self, node: &Node) -> Result<(), HttpError> {
        let has_broken = node.lineage.get().is_some() && node.contact.lock().is_none();
        if has_broken { self.ask_ring(node).await } else { Ok(()) }
    }

    /// A proxy can switch with no break, so an unchecked answer counts only once the same ring has answered after it.
    pub(super) async fn confirm_answer(&self, node: &Node, request: &Request) -> Result<(), HttpError> {
        let is_about_records = RECORD_PATHS.iter().any(|path| request.path.starts_with(path));
        if !is_about_records || !node.contact.is_unchecked.load(Relaxed) {
            return Ok(());
        }
        self.ask_ring(node).await.map_err(|error| match error.is_passing() {
            true => HttpError::Silent {
                node: node.url.clone(),
                cause: format!("its ring could not be confirmed ({error})"),
                is_write: request.is_write,
            },
            false => error,
        })
    }

    async fn ask_ring(&self, node: &Node) -> Result<(), HttpError> {
        let status: Status =
            self.exchange(node, &Request::get(STATUS_PATH), None, &mut None).await?.json()?;
        let Some(lineage) = status.lineage else {
            return Err(HttpError::Ringless { node: node.url.clone(), why: status.problems.join(" ") });
        };
        self.ring.0.get_or_init(|| lineage.clone());
        if *node.lineage.get_or_init(|| lineage.clone()) != lineage {
            return Err(HttpError::MixedRings);
        }
        *node.contact.lock() = Some(Instant::now());
        Ok(())
    }

    /// Asks every node at once, so that a mistake in `--node` shows before anything is done.
    pub(super) async fn survey(&self) {
        let ask = async |node| {
            self.probe(node).await?;
            self.learn_ring(node).await
        };
        let _ = timeout(HEAD_START, join_all(self.nodes.iter().map(ask))).await;
    }

    /// Nothing tells which of two rings was meant, so neither is used any further.
    pub(super) fn refuse_mixed_rings(&self) -> Result<(), HttpError> {
        let mut known = self.nodes.iter().filter_map(|node| node.lineage.get());
        match known.all(|lineage| Some(&**lineage) == self.ring.lineage()) {
            true => Ok(()),
            false => Err(HttpError::MixedRings),
        }
    }
}
