//! A run numbers the packets that carry its votes, and each owner remembers the last number that it was sent.
//!
//! A count of batches is not enough, as a node that is put back syncs more for its own clients. But it can't vote for an
//! owner again before it has heard from that owner.

use super::fellow::{Fellow, run_of};
use crate::types::Boot;
use crate::wire::{Message, Reply, ToOwner};

/// Whether the message tells an owner of something that this node must not forget.
pub(super) fn is_binding(message: &Message) -> bool {
    matches!(
        message,
        Message::Owner(
            ToOwner::Accepted { .. }
                | ToOwner::Reply { reply: Reply::Promised { .. } | Reply::Swept(..), .. }
        )
    )
}

/// The last numbers that have passed between this run and one fellow.
#[derive(Default)]
pub(super) struct LastVotes {
    sent: Option<u64>,
    /// With the fellow's run.
    pub heard: Option<(u32, u64)>,
}

impl LastVotes {
    pub fn hear(&mut self, boot: Boot, number: u64) {
        let run = run_of(boot);
        self.heard = self.heard.filter(|heard| heard.0 == run).max(Some((run, number)));
    }
}

#[derive(Default)]
pub(super) struct VoteNumbers {
    last: u64,
}

impl VoteNumbers {
    pub fn draw_for(&mut self, owner: &mut Fellow) -> u64 {
        self.last += 1;
        *owner.last_votes.sent.insert(self.last)
    }

    /// Whether a node has heard a number that this run does not remember sending it.
    pub fn has_forgotten(&self, owner: Option<&Fellow>, number: u64) -> bool {
        number > owner.and_then(|it| it.last_votes.sent).unwrap_or(self.last)
    }
}
