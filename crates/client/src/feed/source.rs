//! Which node is asked for changes. One that is cut off from its ring still answers, and says that everything lags.

use std::time::{Duration, Instant};

use anyhow::Context;
use ringkeep_json::{CHANGES_LIMIT_MAX, Changes, ChangesRequest};

use super::TROUBLE_INTERVAL;
use crate::http::{Client, Request};
use crate::retry::backoff;
use crate::words;

/// A node that lagged is tried again after so long, if the others lag too.
const LAG_MEMORY: Duration = Duration::from_secs(15);
/// Counts as more than any lag.
const NO_ANSWER: u128 = u128::MAX;

pub(super) struct Source<'a> {
    client: &'a Client,
    turn: usize,
    /// For each node, when it last answered, and how many IDs lagged then.
    lags: Vec<Option<(Instant, u128)>>,
}

impl Source<'_> {
    pub fn new(client: &Client) -> Source<'_> {
        Source { client, turn: 0, lags: vec![None; client.node_count()] }
    }

    /// A reply is not caught up while another node may have what lags.
    pub async fn next(&mut self, request: ChangesRequest, patience: Duration) -> anyhow::Result<Changes> {
        let mut reply = self.ask(request, patience).await?;
        let widths = reply.lagging.iter().map(|span| span.last.0.0.saturating_sub(span.first.0.0).max(1));
        let lagging = widths.fold(0, u128::saturating_add).min(NO_ANSWER - 1);
        self.note_lag(lagging);
        reply.caught_up &= self.lags[self.turn].is_some_and(|(_, ids)| ids >= lagging);
        Ok(reply)
    }

    fn lag(&self, node: usize) -> Option<u128> {
        self.lags[node].filter(|(at, _)| at.elapsed() < LAG_MEMORY).map(|(_, ids)| ids)
    }

    fn others_lags(&self) -> impl Iterator<Item = Option<u128>> {
        (0..self.lags.len()).filter(|node| *node != self.turn).map(|node| self.lag(node))
    }

    /// Before it turns to an untried node, it calls them all, so that the silent ones cost one wait between them.
    async fn pass_over_silent_nodes(&mut self) {
        let untried = Vec::from_iter((0..self.lags.len()).filter(|node| self.lag(*node).is_none()));
        if !untried.contains(&self.turn) || untried.len() == self.lags.len() {
            return;
        }
        match self.client.first_alive(&untried).await {
            Some(node) => self.turn = node,
            None => {
                untried.into_iter().for_each(|node| self.lags[node] = Some((Instant::now(), NO_ANSWER)));
                self.note_lag(NO_ANSWER);
            }
        }
    }

    /// Turns to the node with the least.
    fn note_lag(&mut self, ids: u128) {
        let asked = self.turn;
        self.lags[asked] = Some((Instant::now(), ids));
        self.turn = (0..self.lags.len())
            .min_by_key(|&node| {
                (self.lag(node).unwrap_or(0), node != asked && ids != NO_ANSWER, self.lags[node])
            })
            .unwrap_or(asked);
    }

    /// Until a node answers, or `patience` has run out.
    async fn ask(&mut self, request: ChangesRequest, patience: Duration) -> anyhow::Result<Changes> {
        let wait = Duration::from_secs_f64(request.wait.unwrap_or(0.0));
        let request =
            Request::post("/v1/changes", &ChangesRequest { limit: Some(CHANGES_LIMIT_MAX), ..request });
        let request = Request { is_write: false, patience: wait, ..request };
        let (began, mut complain_at, mut failures) = (Instant::now(), Instant::now(), 0);
        loop {
            self.pass_over_silent_nodes().await;
            // A node that was turned to may know other tokens.
            let can_turn_back = self.others_lags().any(|lag| lag.is_some_and(|ids| ids < NO_ANSWER));
            let has_untried = failures + 1 < self.lags.len() as u32;
            match self.client.send_only_to(self.turn, &request).await.and_then(|reply| reply.json()) {
                Err(error)
                    if can_turn_back || error.is_passing() && (began.elapsed() < patience || has_untried) =>
                {
                    self.note_lag(NO_ANSWER);
                    if failures > 0 && Instant::now() >= complain_at {
                        words::note(&format!("Still trying: {error}"));
                        complain_at = Instant::now() + TROUBLE_INTERVAL;
                    }
                    tokio::time::sleep(backoff(failures)).await;
                    failures += 1;
                }
                changes => return changes.context("can't read the ring's changes"),
            }
        }
    }
}
