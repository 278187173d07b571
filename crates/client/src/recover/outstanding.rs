//! The orders that may still act. The command reports no end while there is one.

use std::collections::BTreeMap;
use std::time::Instant;

use futures_util::{StreamExt, stream};
use ringkeep_core::{Boot, Id, RecoveryOrder, Span};
use ringkeep_json::{RingId, Status};

use super::{ORDERS_AT_ONCE, WALK_PAUSE};
use crate::http::{Client, Request};

#[derive(Default)]
pub struct Outstanding(BTreeMap<(Id, Boot), Given>);

/// What one run of one agent was sent.
struct Given {
    spans: Vec<Span>,
    /// When it was last sent one, or was seen at work.
    at: Instant,
    /// The latest that got no answer, and so may be on its way yet.
    unanswered_at: Option<Instant>,
}

impl Outstanding {
    pub fn note(&mut self, order: &RecoveryOrder, is_answered: bool) {
        let (run, at) = ((order.plan.agent.id(), order.plan.seen.0), Instant::now());
        let given = self.0.entry(run).or_insert(Given { spans: Vec::new(), at, unanswered_at: None });
        if !given.spans.contains(&order.span) {
            given.spans.push(order.span);
        }
        given.at = at;
        given.unanswered_at = given.unanswered_at.max((!is_answered).then_some(at));
    }

    pub async fn await_end(&mut self, client: &Client) {
        while self.count(client).await > 0 {
            tokio::time::sleep(WALK_PAUSE).await;
        }
    }

    /// Asks the agents, and returns how many may still act.
    async fn count(&mut self, client: &Client) -> usize {
        let review = async |((agent, boot), mut given): ((Id, Boot), Given)| {
            let reply = client.send(&Request::get(format!("/v1/peers/{}/status", RingId(agent)))).await;
            let status: Option<Status> = reply.ok().and_then(|reply| reply.json().ok());
            given.may_act(boot, status).then_some(((agent, boot), given))
        };
        let reviews = stream::iter(std::mem::take(&mut self.0)).map(review).buffer_unordered(ORDERS_AT_ONCE);
        self.0 = reviews.collect::<Vec<_>>().await.into_iter().flatten().collect();
        self.0.len()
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
