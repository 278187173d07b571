//! Rule 24: a node that is sent a packet from its own future asks its fellows before it acts on that packet.
//!
//! The sender may be a laggard or a gateway, and know nothing of what the node has forgotten. But the owner that counted
//! a vote knows, since each vote comes with its disk's progress.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::inquiry::Inquiry;
use super::nonce;
use crate::context::Context;
use crate::replica::Replica;
use crate::ring::Overlay;
use crate::types::{Id, Sender, Time, codec, secs};
use crate::wire::{Challenge, Message, Postmark, RingTime, ToEntry};

/// A ring clock that has only fallen behind is set right by then.
const INQUIRY_GAP: Duration = secs(2);
/// A peer whose clock stays ahead brings on one inquiry in this time.
const LEADER_GAP: Duration = secs(60);

/// Keeps wrong clocks from holding a node in one inquiry after another.
#[derive(Default)]
pub(super) struct Leaders {
    unheeded_until: FxHashMap<Id, Time>,
    quiet_until: Time,
}

impl Leaders {
    fn heeds(&mut self, leader: Id, now: Time) -> bool {
        if now < self.quiet_until || self.unheeded_until.get(&leader).is_some_and(|until| now < *until) {
            return false;
        }
        self.unheeded_until.retain(|_, until| now < *until);
        self.unheeded_until.insert(leader, now + LEADER_GAP);
        self.quiet_until = now + INQUIRY_GAP;
        true
    }
}

fn ring_time(cx: &Context) -> Option<RingTime> {
    cx.ring_clock.is_set().then(|| cx.ring_clock.at(cx.pace.real_now()))
}

/// Word of the time counts, as it would set the receiver's clock right and hide the loss.
fn needs_postmark(message: &Message) -> bool {
    matches!(
        message,
        Message::Member(_)
            | Message::Owner(_)
            | Message::Election(_)
            | Message::Time(_)
            | Message::Challenge(_)
            | Message::Relayed { .. }
    ) || is_vote_for_entry(message)
}

fn is_vote_for_entry(message: &Message) -> bool {
    matches!(message, Message::Entry(ToEntry::Report(_) | ToEntry::Receipt { .. }))
}

impl Replica {
    /// For packets that leave now. A postmark that had waited for the line would show less.
    pub fn add_postmarks(&self, cx: &mut Context) {
        let (time, batches) = (ring_time(cx), self.disk().history.progress().batches);
        for ((to, is_bulk), messages) in &mut cx.outbox {
            if !is_bulk && messages.iter().any(needs_postmark) {
                let is_fellow = self.rollback.fellows.contains_key(&to.id());
                let postmark = Message::Postmark(Postmark::new(time, is_fellow.then_some(batches)));
                cx.budget.add_to(
                    &messages[0],
                    codec::encoded_len(&postmark),
                    cx.links.policy().meters_uplink,
                );
                messages.insert(0, postmark);
            }
        }
    }

    pub fn handle_postmark(&mut self, cx: &mut Context, from: &Sender, postmark: Postmark) {
        let rollback = &mut self.rollback;
        if let Some((fellow, batches)) = rollback.fellows.get_mut(&from.id()).zip(postmark.batches) {
            rollback.has_news |= fellow.note_batches(from.boot, batches);
        }
        if let Some(lag) = ring_time(cx).and_then(|now| postmark.lag(now))
            && rollback.fellows.contains_key(&from.id())
        {
            rollback.challenges.note_postmark(cx, from, lag);
        }
        if !ring_time(cx).is_some_and(|now| postmark.is_after(now)) {
            rollback.leaders.unheeded_until.remove(&from.id());
        } else if !rollback.fellows.is_empty() && rollback.leaders.heeds(from.id(), cx.now) {
            let inquiry = rollback.inquiry.get_or_insert_with(|| Inquiry::new(cx.now, 0));
            inquiry.begin_again(cx.now, nonce(cx));
            (inquiry.has_lost_time, cx.ring_clock.wants_check) = (true, true);
            self.holdings.logbooks.doubt = cx.now..cx.now + INQUIRY_GAP;
        }
    }

    /// A question has waited for any inquiry. One that comes while the audits are under way is asked again.
    pub(in crate::replica) fn handle_challenge(
        &mut self,
        cx: &mut Context,
        ring: &mut Overlay,
        from: &Sender,
        challenge: Challenge,
    ) {
        match challenge {
            Challenge::Question(nonce) => {
                let doubt = self.holdings.logbooks.doubt.clone();
                if !doubt.contains(&cx.now)
                    || self.owner.is_vetted(&mut self.holdings.env(cx, ring), doubt.start)
                {
                    cx.send(&from.contact, Message::Challenge(Challenge::Answer(nonce)));
                }
            }
            Challenge::Answer(nonce) => {
                for message in self.rollback.challenges.release(from, nonce, cx.now) {
                    self.handle_message(cx, ring, from, message);
                }
            }
        }
    }

    /// Whether the message could complete a quorum with a vote that this node gave itself before it came into doubt.
    pub fn must_not_count(&self, message: &Message) -> bool {
        self.rollback.inquiry.as_ref().is_some_and(|it| it.has_lost_time) && is_vote_for_entry(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_stays_ahead_is_heeded_once_a_minute_and_hides_no_other() {
        let mut leaders = Leaders::default();
        let heeded = [(1, 0), (2, 1), (1, 3), (2, 3), (1, 60)]
            .map(|(id, at)| leaders.heeds(Id(id), Time(0) + secs(at)));
        assert_eq!(heeded, [true, false, false, true, true]);
    }
}
