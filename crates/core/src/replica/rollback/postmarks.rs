//! Rule 24: a node that is sent a packet from its own future asks its fellows before it acts on that packet.
//!
//! The sender may be a laggard or a gateway, and know nothing of what the node has forgotten. But the owner that counted
//! a vote knows, since each vote comes with a number.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::inquiry::Inquiry;
use super::vote_numbers::is_binding;
use super::{Rollback, nonce};
use crate::context::Context;
use crate::replica::Replica;
use crate::replica::disk::{Barrier, Disk};
use crate::replica::env::Env;
use crate::replica::owner::Owner;
use crate::ring::Overlay;
use crate::types::{Contact, Id, Peer, Sender, Span, Time, codec, is_excused, kept, secs};
use crate::wire::{Challenge, Lead, Message, Postmark, Pulse, RingTime, ToMember};

/// A ring clock that has only fallen behind is set right by then.
const INQUIRY_GAP: Duration = secs(2);
/// A peer whose clock stays ahead brings on one inquiry in this time.
const LEADER_GAP: Duration = secs(60);

/// Keeps wrong clocks from holding a node in one inquiry after another. This comes back with the node's memory, so it
/// excuses only the leads that were inquired into.
#[derive(Default)]
pub(super) struct Leaders(FxHashMap<Id, Leader>);

#[derive(Clone, Copy)]
struct Leader {
    lead: Lead,
    at: Time,
}

impl Leaders {
    fn heeds(&mut self, id: Id, new: Leader) -> bool {
        self.0.retain(|_, known| new.at - known.at < LEADER_GAP);
        let excuses = |(known_id, known): (&Id, &Leader)| {
            let is_same_loss = new.at - known.at < INQUIRY_GAP && !known.lead.exceeds(new.lead);
            (*known_id == id || is_same_loss) && !new.lead.exceeds(known.lead)
        };
        let is_news = !self.0.iter().any(excuses);
        self.0.extend(is_news.then_some((id, new)));
        is_news
    }
}

/// Whether a roster in which this run is fresh seats an earlier run of the sender. The votes that that run counted
/// last were never saved.
fn may_have_forgotten_votes(disk: &Disk, me: &Peer, from: &Sender) -> bool {
    disk.slots.held(Span::ALL).any(|(_, holding)| {
        holding.superseded.is_none()
            && holding.vote(me).is_some_and(|vote| vote.fresh)
            && holding
                .roster
                .seats
                .iter()
                .any(|seat| seat.id() == from.id() && seat.boot != from.boot && !is_excused(seat))
    }) && kept("a-restarted-fellow-clears-nobody")
}

fn ring_time(cx: &Context) -> Option<RingTime> {
    cx.ring_clock.is_set().then(|| cx.ring_clock.at(cx.pace.real_now()))
}

/// A get does not wait for the ring's time. Until that is learned, a node's own runs from its wall clock.
fn needs_some_time(message: &Message) -> bool {
    matches!(message, Message::Member(ToMember::Read(_))) && kept("a-new-node-tells-its-own-time")
}

impl Rollback {
    fn postmark_for(
        &mut self,
        to: &Contact,
        messages: &[Message],
        time: Option<RingTime>,
        batches: u64,
    ) -> Option<Message> {
        messages.iter().any(Message::needs_postmark).then(|| {
            let fellow = self.fellows.get_mut(&to.id());
            let postmark = Postmark::new(time, fellow.is_some().then_some(batches));
            let owner = fellow.filter(|_| messages.iter().any(is_binding));
            Message::Postmark(postmark.with_vote_number(owner.map(|it| self.vote_numbers.draw_for(it))))
        })
    }

    /// Ends a run that has lost time, if a fellow that could have counted its votes has restarted. Ring clocks may be
    /// apart just after a restart, so a fellow's steady clock must show the loss too.
    pub(super) fn weigh_lost_time(&mut self, env: &mut Env, from: &Sender, pulse: &Pulse) {
        self.watch_steady_clock(env, from, pulse);
        let Some(inquiry) = self.inquiry.as_mut().filter(|it| it.has_lost_time) else { return };
        inquiry.has_forgetful_witness |= may_have_forgotten_votes(env.disk, &env.cx.me, from);
        if inquiry.has_forgetful_witness && self.outrun_at.is_some_and(|at| env.cx.now - at < LEADER_GAP) {
            self.end_run(Barrier::default());
        }
    }

    fn watch_steady_clock(&mut self, env: &mut Env, from: &Sender, pulse: &Pulse) {
        let Some((fellow, millis)) = self.fellows.get_mut(&from.id()).zip(pulse.millis) else { return };
        // Its answer must not pass for one to an inquiry.
        let nonce = !nonce(env.cx);
        let (clock, now) = (fellow.steady_clock(from.boot), env.cx.pace.real_now());
        let reading_ms = 1000 * i64::from(pulse.mine.seconds) + i64::from(millis);
        if clock.note(reading_ms, pulse.nonce.filter(|_| !pulse.is_question), now) {
            self.outrun_at = Some(env.cx.now);
        }
        if clock.asks(nonce, now) {
            let own = self.pulse(env, from.id(), Some(pulse.mine.progress.life));
            env.cx
                .send(&from.contact, Message::Pulse(Pulse { is_question: true, nonce: Some(nonce), ..own }));
        }
    }

    /// An owner's vote for its own write tells nobody of its progress. So its members' audits are part of the inquiry.
    pub fn ask_for_audits(&mut self, env: &mut Env, owner: &Owner) {
        if let Some(inquiry) = self.inquiry.as_mut().filter(|it| it.has_lost_time && env.cx.now >= it.ask_at)
            && self.ends_after.is_none()
            && kept("an-inquiry-audits-an-owner")
        {
            let asked = owner.ask_for_audits(env, inquiry.audit_tag());
            inquiry.auditors.get_or_insert(asked);
        }
    }

    /// Whether a reply is such an audit.
    pub fn take_audit(&mut self, from: Id, at: Id, tag: u64) -> bool {
        let auditors =
            self.inquiry.as_mut().filter(|it| it.audit_tag() == tag).and_then(|it| it.auditors.as_mut());
        auditors.map(|auditors| auditors.retain(|it| *it != (from, at))).is_some()
    }
}

impl Replica {
    /// For packets that leave now. A postmark that had waited for the line would show less.
    pub fn add_postmarks(&mut self, cx: &mut Context) {
        let (time, is_set) = (cx.ring_clock.at(cx.pace.real_now()), cx.ring_clock.is_set());
        let batches = self.disk().history.progress().batches;
        let mut postmark_for = |to: &Contact, messages: &[Message]| {
            let time = (is_set || messages.iter().any(needs_some_time)).then_some(time);
            self.rollback.postmark_for(to, messages, time, batches)
        };
        let meters_uplink = cx.links.policy().meters_uplink;
        for ((to, _), messages) in cx.outbox.iter_mut().filter(|((_, is_bulk), _)| !is_bulk) {
            let mut added_len = 0;
            // A go-between's postmark says nothing of this node's clock or disk.
            for message in messages.iter_mut() {
                if let Message::Relay { to, message: bytes } = message
                    && let Some(inner) = codec::decode(bytes)
                    && let Some(postmark) = postmark_for(to, &[inner])
                {
                    added_len += codec::encoded_len(&postmark);
                    bytes.extend(codec::encode(&postmark));
                }
            }
            let postmark = postmark_for(to, messages);
            added_len += postmark.as_ref().map_or(0, codec::encoded_len);
            if added_len > 0 {
                cx.budget.add_to(&messages[0], added_len, meters_uplink);
            }
            messages.splice(..0, postmark);
        }
    }

    pub fn handle_postmark(&mut self, cx: &mut Context, from: &Sender, postmark: Postmark) {
        let rollback = &mut self.rollback;
        if let Some((fellow, batches)) = rollback.fellows.get_mut(&from.id()).zip(postmark.batches) {
            rollback.has_news |= fellow.note_batches(from.boot, batches);
            postmark.vote_number.into_iter().for_each(|number| fellow.last_votes.hear(from.boot, number));
        }
        if let Some(lag) = ring_time(cx).and_then(|now| postmark.lag(now))
            && rollback.fellows.contains_key(&from.id())
        {
            rollback.challenges.note_postmark(cx, from, lag);
        }
        let is_after = ring_time(cx).is_some_and(|now| postmark.is_after(now));
        let Some(lead) = postmark.lead(cx.pace.real_now().as_micros()).filter(|_| is_after) else {
            rollback.leaders.0.remove(&from.id());
            return;
        };
        if !rollback.fellows.is_empty() && rollback.leaders.heeds(from.id(), Leader { lead, at: cx.now }) {
            let inquiry = rollback.inquiry.get_or_insert_with(|| Inquiry::new(cx.now, 0));
            inquiry.begin_again(cx.now, nonce(cx));
            (inquiry.has_lost_time, cx.ring_clock.wants_check) = (true, true);
        }
    }

    /// A question has waited for any inquiry.
    pub(in crate::replica) fn handle_challenge(
        &mut self,
        cx: &mut Context,
        ring: &mut Overlay,
        from: &Sender,
        challenge: Challenge,
    ) {
        match challenge {
            Challenge::Question(nonce) => {
                cx.send(&from.contact, Message::Challenge(Challenge::Answer(nonce)))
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
        self.rollback.inquiry.as_ref().is_some_and(|it| it.has_lost_time) && message.is_vote_for_entry()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::env::Bench;
    use crate::types::Ballot;
    use crate::wire::{Accept, Label, Letter, Order, ToParcels};

    #[test]
    fn a_write_whose_value_travels_apart_has_its_senders_postmark() {
        let (postmark, to) = (Postmark::new(Some(RingTime(0)), None), Bench::contact(2));
        let accept = Accept::new(Order { span: Span::ALL, ballot: Ballot::first(1), tag: 1 }, Id(1), None);
        let label = Label { key: Id(1), digest: Id(1), len: 1, piece_len: 1 };
        let cover =
            Message::from(ToParcels::Cover { label, letter: Box::new(Letter::Accept(Box::new(accept))) });
        let mut rollback = Rollback::new(&mut Bench::new().env());
        assert_eq!(
            rollback.postmark_for(&to, &[cover], Some(RingTime(0)), 7),
            Some(Message::Postmark(postmark))
        );
    }

    /// Each postmark is its sender, its lead in seconds, and the second in which it comes.
    fn heeded<const N: usize>(postmarks: [(u128, u64, u64); N]) -> [bool; N] {
        let mut leaders = Leaders::default();
        postmarks.map(|(id, lead, at)| {
            let lead = Postmark::new(Some(RingTime(lead * 1_000_000)), None).lead(0).unwrap();
            leaders.heeds(Id(id), Leader { lead, at: Time(0) + secs(at) })
        })
    }

    #[test]
    fn a_clock_that_stays_ahead_is_heeded_once_a_minute_and_hides_no_other() {
        assert_eq!(
            heeded([(1, 9, 0), (2, 9, 1), (1, 9, 3), (2, 9, 3), (1, 9, 60)]),
            [true, false, false, true, true]
        );
    }

    #[test]
    fn one_lead_excuses_no_other() {
        assert_eq!(heeded([(1, 9, 0), (2, 1, 0), (2, 2, 0), (3, 2, 0)]), [true, true, true, false]);
    }
}
