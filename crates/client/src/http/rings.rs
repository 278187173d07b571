//! Keeping a command to one ring, whichever of its nodes answer, and whenever they do.

use std::sync::OnceLock;

use anyhow::Context;
use futures_util::future::join_all;
use ringkeep_json::{Status, Token};
use tokio::time::timeout;

use super::liveness::HEAD_START;
use super::{Client, HttpError, Node, Reply, Request, STATUS_PATH};

/// The ring of the first node to name one.
#[derive(Default)]
pub struct Chosen(OnceLock<String>, OnceLock<Reach>);

/// How widely bulk work can spread, by the first status.
#[derive(Clone, Copy)]
pub struct Reach {
    pub nodes: usize,
    pub is_gateway: bool,
}

impl Chosen {
    pub fn lineage(&self) -> Option<&str> {
        self.0.get().map(String::as_str)
    }
}

impl Client {
    pub fn reach(&self) -> Reach {
        self.ring.1.get().copied().unwrap_or(Reach { nodes: 1, is_gateway: false })
    }

    /// The lasting name of the ring. From here on, no node of another is used.
    pub async fn ring(&self) -> anyhow::Result<String> {
        match &self.nodes[..] {
            [only] if only.lineage.get().is_some() => {}
            [only] => self.ask_ring(only, |request| async move { self.send(&request).await }).await?,
            all => drop(self.choose_first(&mut all.iter().collect(), true).await?),
        }
        self.ring.lineage().map(String::from).context("--node names no node")
    }

    pub(super) async fn learn_ring(&self, node: &Node) -> Result<(), HttpError> {
        if node.lineage.get().is_some() {
            return Ok(());
        }
        self.ask_ring(node, |request| async move { self.read_from(node, &request).await }).await
    }

    async fn ask_ring<F: Future<Output = Result<Reply, HttpError>>>(
        &self,
        node: &Node,
        send: impl Fn(Request) -> F,
    ) -> Result<(), HttpError> {
        let lineage = match send(Request::get(STATUS_PATH)).await {
            Err(error) if error.has_code("confined") => {
                send(Request::get("/v1/token")).await?.json::<Token>()?.lineage
            }
            reply => {
                let Status { lineage, problems, known_peers, process, .. } = reply?.json()?;
                let is_gateway = process.is_some_and(|it| it.gateway);
                self.ring.1.get_or_init(|| Reach { nodes: known_peers.max(1) as usize, is_gateway });
                lineage
                    .ok_or_else(|| HttpError::Ringless { node: node.url.clone(), why: problems.join(" ") })?
            }
        };
        self.ring.0.get_or_init(|| lineage.clone());
        if *node.lineage.get_or_init(|| lineage.clone()) != lineage {
            return Err(HttpError::MixedRings);
        }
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
