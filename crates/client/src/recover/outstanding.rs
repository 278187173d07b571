//! The orders that may still act. The command reports no end while there is one.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use ringkeep_core::{Boot, Id, RecoveryOrder, Span};
use ringkeep_json::{RingId, Status};

use super::ORDERS_AT_ONCE;
use crate::http::{Client, Request};

const REVIEW_PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Outstanding(Mutex<BTreeMap<(Id, Boot), Given>>);

/// What one run of one agent was sent.
struct Given {
    spans: Vec<Span>,
    /// When it was last sent one, or was seen at work.
    at: Instant,
    /// The latest that got no answer, and so may be on its way yet.
    unanswered_at: Option<Instant>,
}

impl Outstanding {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<(Id, Boot), Given>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn note(&self, order: &RecoveryOrder, is_answered: bool) {
        let (run, at) = ((order.plan.agent.id(), order.plan.seen.0), Instant::now());
        let mut all = self.lock();
        let given = all.entry(run).or_insert(Given { spans: Vec::new(), at, unanswered_at: None });
        if !given.spans.contains(&order.span) {
            given.spans.push(order.span);
        }
        given.at = at;
        given.unanswered_at = given.unanswered_at.max((!is_answered).then_some(at));
    }

    /// An agent may go soon after its work, as one that is leaving does. It could not be told from one that is paused.
    pub async fn watch(&self, client: &Client) -> Infallible {
        loop {
            self.review(client).await;
        }
    }

    /// [`Outstanding::watch`] must run meanwhile.
    pub async fn await_end(&self) {
        while !self.lock().is_empty() {
            tokio::time::sleep(REVIEW_PAUSE).await;
        }
    }

    /// Asks the agents, and forgets those that can no longer act.
    async fn review(&self, client: &Client) {
        tokio::time::sleep(REVIEW_PAUSE).await;
        let review = async |run @ (agent, boot): (Id, Boot)| {
            let asked_at = Instant::now();
            let reply = client.send(&Request::get(format!("/v1/peers/{}/status", RingId(agent)))).await;
            let status: Option<Status> = reply.ok().and_then(|reply| reply.json().ok());
            let mut all = self.lock();
            if all.get_mut(&run).is_some_and(|given| given.at < asked_at && !given.may_act(boot, status)) {
                all.remove(&run);
            }
        };
        let runs = Vec::from_iter(self.lock().keys().copied());
        stream::iter(runs).map(review).buffer_unordered(ORDERS_AT_ONCE).collect().await
    }
}

impl Given {
    fn may_act(&mut self, boot: Boot, agent: Option<Status>) -> bool {
        let is_live = |at: Instant| at.elapsed() < RecoveryOrder::SILENCE_MAX;
        let Some(agent) = agent else { return is_live(self.at) };
        let mut busy = agent.recovering.iter().flat_map(|it| Span::of_arc(it.start.0, it.end.0));
        if busy.any(|busy| self.spans.iter().any(|span| span.overlap(busy).is_some())) {
            self.at = Instant::now();
            return true;
        }
        u64::from_str_radix(&agent.boot, 16) == Ok(boot.0) && self.unanswered_at.is_some_and(is_live)
    }
}
