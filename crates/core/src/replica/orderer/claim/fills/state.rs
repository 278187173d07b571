//! The copies that a claim has asked for.

use std::time::Duration;

use crate::types::{Boot, Id, Intake, Peer, Roster, Sender, Time, secs};

/// A node gives a job up when it is no longer repeated, so an older answer says nothing.
pub const ANSWER_LIFE: Duration = secs(4);

/// The nodes that a claim has told to pull its records.
#[derive(Clone, Debug, Default)]
pub struct Fills(pub Vec<Filling>);

#[derive(Clone, Debug)]
pub struct Filling {
    pub node: Id,
    pub tag: u64,
    /// Those that it was last told of.
    pub sources: Option<Vec<u8>>,
    pub asked_at: Time,
    pub answer: Option<(Progress, Time)>,
}

#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub boot: Boot,
    pub is_done: bool,
    /// The node refuses rosters up to this epoch, somewhere in the span.
    pub fence: u64,
}

impl Fills {
    pub fn handle_progress(&mut self, from: &Sender, tag: u64, is_done: bool, fence: u64, now: Time) {
        if let Some(filling) = self.0.iter_mut().find(|it| (it.node, it.tag) == (from.id(), tag)) {
            filling.answer = Some((Progress { boot: from.boot, is_done, fence }, now));
        }
    }

    /// The records of a copy may themselves have made it full, and giving up would only empty it again.
    pub fn is_willing(&self, peer: &Peer) -> bool {
        peer.intake == Intake::Open
            || peer.intake == Intake::Full && self.under_way().any(|node| node == peer.id())
    }

    pub fn under_way(&self) -> impl Iterator<Item = Id> {
        self.0.iter().filter(|filling| filling.answer.is_some()).map(|filling| filling.node)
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
