//! When the only copy of a range has its vote back after a restart.
//!
//! A lone node has such copies until it has grown, and so has a ring that 0.3.0 stored with one copy. No fellow can
//! vouch for the disk, so its neighbours on the ring are asked.

use std::time::Duration;

use super::inquiry::INQUIRY_TIME_MAX;
use super::vouchers::{Vouchers, gap_before};
use crate::replica::env::Env;
use crate::types::{Contact, Notice, Span, Time, kept, secs};
use crate::wire::{Message, Pulse, ToMember};

const REMEMBERED_WAIT: Duration = secs(5);

pub(super) struct SoleCopies {
    opened_at: Time,
    /// An inquiry holds every message back, so one that found no voucher is not repeated at once.
    ask_at: Time,
    /// Of the present inquiry.
    pub vouchers: Vouchers,
    /// Whether it has gone on as a lone node, and met no member since.
    has_asked_nobody: bool,
    has_complained: bool,
}

fn await_the_ring(env: &Env) -> bool {
    env.disk.slots.held(Span::ALL).any(|(_, holding)| holding.awaits_the_ring())
}

pub(super) fn neighbours_to_ask(env: &Env) -> Vec<Contact> {
    let neighbours = await_the_ring(env).then(|| env.ring.successors());
    neighbours.iter().flatten().filter(|peer| !env.cx.is_me(peer)).map(|peer| peer.contact).collect()
}

/// Adds what the holder of an only copy needs to know, to an answer for a node that is no fellow.
pub(super) fn testify(env: &Env, pulse: Pulse) -> Pulse {
    let has_lost_seats = env.disk.history.may_have_lost_seats() && !env.disk.slots.holds_any();
    let gap = pulse.nonce.and_then(|_| gap_before(env));
    Pulse { epoch_max: Some(env.disk.slots.epoch_max(Span::ALL)), has_lost_seats, gap, ..pulse }
}

/// Whether the pulse shows this disk to be old. A node that holds the whole ring has sealed every later roster.
pub(super) fn is_overtaken(env: &Env, pulse: &Pulse) -> bool {
    let slots = &env.disk.slots;
    let seals = || slots.held(Span::ALL).flat_map(|(_, holding)| &holding.seal_state.seal);
    let is_later = |epoch| epoch > slots.epoch_max(Span::ALL) && seals().all(|next| epoch > next.epoch);
    pulse.epoch_max.is_some_and(|epoch| await_the_ring(env) && slots.holds_all_alone() && is_later(epoch))
        && kept("a-later-roster-gives-a-lone-disk-away")
}

/// Whether the message shows this disk to be old. Short of a recovery, a roster of one ends only by its member's seal.
pub(super) fn has_ended_unsealed(env: &Env, message: &Message) -> bool {
    let Message::Member(ToMember::Installed { span, roster } | ToMember::Retire { span, roster }) = message
    else {
        return false;
    };
    env.disk.slots.held(*span).any(|(_, held)| {
        let is_of_this_life =
            matches!(&held.roster.seats[..], [seat] if env.disk.history.boots().contains(&seat.boot));
        let has_ended = held.roster.epoch < roster.epoch && held.roster.recovered_at == roster.recovered_at;
        held.suspect && held.seal_state.seal.is_none() && is_of_this_life && has_ended
    })
}

impl SoleCopies {
    pub fn open(env: &mut Env) -> SoleCopies {
        let me = &env.cx.me;
        env.disk.slots.update(Span::ALL, |holding| holding.reopen(me));
        SoleCopies {
            opened_at: env.cx.now,
            ask_at: env.cx.now,
            vouchers: Vouchers::default(),
            has_asked_nobody: false,
            has_complained: false,
        }
    }

    /// Returns whether it is time to ask the neighbours. A lone node goes on until it has any.
    pub fn pursue(&mut self, env: &mut Env) -> bool {
        if self.has_asked_nobody && env.ring.successor().is_some() {
            self.has_asked_nobody = false;
            env.disk.slots.update(Span::ALL, |holding| holding.suspect |= holding.roster.size() == 1);
        }
        if !await_the_ring(env) {
            return false;
        } else if !neighbours_to_ask(env).is_empty() {
            return env.cx.is_due(self.ask_at);
        }
        // A ring that remembers this node may yet find it. One that is told to join a ring may be a backup.
        let has_seeds = env.ring.has_seeds() || env.cx.config.has_seeds;
        if !env.cx.is_due(self.opened_at + if has_seeds { REMEMBERED_WAIT } else { INQUIRY_TIME_MAX }) {
            return false;
        } else if env.cx.is_lone() && !env.cx.config.has_seeds {
            let me = &env.cx.me;
            env.disk.slots.update(Span::ALL, |holding| holding.resume_alone(me));
            self.has_asked_nobody = kept("a-lone-node-asks-its-first-member");
        } else {
            self.complain(env);
        }
        false
    }

    fn complain(&mut self, env: &mut Env) {
        if !std::mem::replace(&mut self.has_complained, true) {
            env.cx.notify(Notice::AwaitsTheRing);
        }
    }

    /// An inquiry has ended, and has not given this disk away.
    pub fn conclude(&mut self, env: &mut Env) {
        if std::mem::take(&mut self.vouchers).suffice(env) {
            let is_raised = env.cx.has_signed_for_three();
            env.disk.slots.update(Span::ALL, |holding| holding.note_ring_heard(is_raised));
        } else if !neighbours_to_ask(env).is_empty() {
            self.ask_at = env.cx.wake_after(INQUIRY_TIME_MAX);
            self.complain(env);
        }
    }
}
