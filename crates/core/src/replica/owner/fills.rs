//! The owner's side of a copy: it says what to fetch and from whom, until the node says that it has.

use std::time::Duration;

use super::claim::{Claim, Follower};
use crate::replica::env::Env;
use crate::types::{Boot, Features, Id, Peer, Roster, Sender, Time, ms, secs};
use crate::wire::{Fill, Priority, ToMember, ToTransfer};

const REPEAT_INTERVAL: Duration = secs(1);
/// A node gives a job up when it is no longer repeated, so an older answer says nothing.
const ANSWER_LIFE: Duration = secs(4);

/// The nodes that a claim has told to fetch its records.
#[derive(Clone, Debug, Default)]
pub(super) struct Fills(Vec<Filling>);

#[derive(Clone, Debug)]
struct Filling {
    node: Id,
    tag: u64,
    sources: Vec<u8>,
    asked_at: Time,
    answer: Option<(Progress, Time)>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    pub boot: Boot,
    pub is_done: bool,
    /// The node refuses rosters up to this epoch, somewhere in the span.
    pub fence: u64,
}

/// Whether a node fetches records, and serves those who do. The first release only takes and sends sweeps.
pub(super) fn pulls(env: &Env, peer: &Peer) -> bool {
    peer.supports(Features::PULLS) || env.latest(peer).supports(Features::PULLS)
}

impl Fills {
    pub fn handle_progress(&mut self, from: &Sender, tag: u64, is_done: bool, fence: u64, now: Time) {
        if let Some(filling) = self.0.iter_mut().find(|it| (it.node, it.tag) == (from.id(), tag)) {
            filling.answer = Some((Progress { boot: from.boot, is_done, fence }, now));
        }
    }

    pub fn is_under_way(&self, node: Id) -> bool {
        self.0.iter().any(|filling| filling.node == node && filling.answer.is_some())
    }

    /// For the claim under the next roster. A node that has just been seated has missed writes, and starts again.
    pub fn without_seated(&self, next: &Roster) -> Fills {
        Fills(self.0.iter().filter(|filling| next.seat_of(filling.node).is_none()).cloned().collect())
    }

    pub fn forget(&mut self, node: Id) {
        self.0.retain(|filling| filling.node != node);
    }

    /// The highest epoch that any of these nodes refuses.
    pub fn fence_of(&self, nodes: &[Peer]) -> u64 {
        let named = self.0.iter().filter(|filling| nodes.iter().any(|node| node.id() == filling.node));
        named.filter_map(|filling| filling.answer).map(|(progress, _)| progress.fence).max().unwrap_or(0)
    }

    pub fn forget_idle(&mut self, now: Time) {
        self.0.retain(|filling| now - filling.asked_at < ANSWER_LIFE);
    }
}

impl Claim {
    /// Keeps a node fetching the span's records, and returns its latest word. Call it for as long as that is wanted.
    pub fn fill(&mut self, env: &mut Env, peer: &Peer, priority: Priority) -> Option<Progress> {
        let now = env.cx.now;
        let is_source = |(_, member): &(u8, &Follower)| {
            member.in_step
                && !member.is_silent(env)
                && pulls(env, &member.peer)
                && member.peer.id() != peer.id()
        };
        let sources: Vec<u8> = (0..).zip(&self.followers).filter(is_source).map(|(seat, _)| seat).collect();
        let (route, may_retire) =
            (self.route(), self.roster.seat_of(peer.id()).is_none() && self.is_in_step());
        let index = self.fills.0.iter().position(|filling| filling.node == peer.id()).unwrap_or_else(|| {
            let (node, tag) = (peer.id(), env.cx.next_serial());
            self.fills.0.push(Filling { node, tag, sources: Vec::new(), asked_at: now, answer: None });
            self.fills.0.len() - 1
        });
        let filling = &mut self.fills.0[index];
        filling.answer.take_if(|(_, at)| now - *at > ANSWER_LIFE);
        let is_answered = filling.answer.is_some_and(|(_, at)| at >= filling.asked_at);
        let wait = if is_answered { REPEAT_INTERVAL } else { env.cx.links.timeout(peer.id()).max(ms(100)) };
        if !sources.is_empty() && (sources != filling.sources || env.cx.is_due(filling.asked_at + wait)) {
            (filling.sources, filling.asked_at) = (sources.clone(), now);
            env.cx.wake_after(wait);
            if may_retire && filling.answer.is_none() {
                // It may still hold the span under an earlier roster. The job keeps its records from being purged.
                env.cx.send(&peer.contact, ToMember::Retire { span: self.span, roster: self.roster.clone() });
            }
            let summary = env.disk.summary(self.span);
            let fill = Fill { tag: filling.tag, route, sources, summary, priority };
            env.cx.send(&peer.contact, ToTransfer::Fill(fill.into()));
        }
        filling.answer.map(|(progress, _)| progress)
    }
}
