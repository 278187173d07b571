//! Rule 27 at a member: it asks for vouches while it has readers who allow an age, and keeps the states that they name.

use std::time::Duration;

use crate::replica::disk::Disk;
use crate::replica::env::Env;
use crate::rules::ages::Since;
use crate::rules::past::StateName;
use crate::types::{Ballot, Contact, Id, Recent, Span, Time, kept, secs};
use crate::wire::{Order, Peek, ToOrderer, Vouch};

/// An orderer vouches for so long after a member has asked.
pub(in crate::replica) const WISH_LIFE: Duration = secs(60);
pub(in crate::replica) const GAP_S_MAX: u8 = 4;
/// While vouches fail to come.
const WISH_GAP_MIN: Duration = secs(1);
/// What a vouch's way and two clocks' errors add to its age, at most.
const VOUCH_DELAY: Duration = secs(2);
/// Longer than the vouches that a renewal brings, as their beats would else ask for the next.
const RENEWAL_GAP_MIN: Duration = secs(10);
const WISHES_MAX: usize = 256;

/// When each gap was last asked for, by the first ID of its span.
#[derive(Default)]
pub(in crate::replica) struct Wishes {
    gaps: Recent<(Id, u8), Option<Time>>,
    renewals: Recent<(Id, Ballot), Option<Time>>,
}

impl Wishes {
    /// `elapsed` is that of the key's latest state.
    pub fn note(&mut self, env: &mut Env, peek: &Peek, elapsed: Option<Duration>) {
        let Some((span, held)) = env.disk.slots.holding(peek.id) else { return };
        // One vouch in two may be lost.
        let gap_s = (peek.max_age_ms / 2300).clamp(1, GAP_S_MAX.into()) as u8;
        let is_served = elapsed.is_some_and(|it| it < secs(gap_s.into()) + VOUCH_DELAY);
        let asked_at = self.gaps.touch((span.first, gap_s), WISHES_MAX, || None, |_| 1);
        if asked_at.is_none_or(|at| env.cx.now - at >= if is_served { WISH_LIFE / 3 } else { WISH_GAP_MIN }) {
            *asked_at = Some(env.cx.now);
            let orderer = env.latest_contact(held.roster.orderer(held.promised).0);
            env.cx.send(&orderer, ToOrderer::WantsVouches { id: peek.id, gap_s });
        }
    }

    /// A copy brings no state, so a range that has one is vouched for again after each change of members.
    pub fn note_beat(&mut self, env: &mut Env, orderer: &Contact, Order { span, ballot, .. }: Order) {
        if env.disk.past.predates(span, ballot.epoch) && kept("a-new-roster-is-vouched-for") {
            let asked_at = self.renewals.touch((span.first, ballot), WISHES_MAX, || None, |_| 1);
            if asked_at.is_none_or(|at| env.cx.now - at >= RENEWAL_GAP_MIN) {
                *asked_at = Some(env.cx.now);
                env.cx.send(orderer, ToOrderer::WantsVouches { id: span.first, gap_s: 0 });
            }
        }
    }
}

/// It covers the records' bytes. `None` while they are fetched.
pub(in crate::replica) fn digest_of(disk: &mut Disk, span: Span) -> Option<u128> {
    disk.summary(span).map(|summary| summary.digest ^ summary.sum)
}

pub(in crate::replica) fn take(env: &mut Env, from: Id, Vouch { span, epoch, digest, as_of }: Vouch) {
    let is_fellow =
        env.disk.slots.holding(span.first).is_some_and(|(_, it)| it.roster.seat_of(from).is_some());
    let Some(now) = env.cx.both_clocks().filter(|_| is_fellow && env.disk.has_sums) else { return };
    let is_sure = env.cx.earliest_time().is_some();
    let since = as_of.filter(|_| is_sure).and_then(|as_of| Since::of_vouch(as_of, now));
    let own = digest_of(env.disk, span).zip(Some(env.disk.is_swept(span)));
    env.disk.past.take(StateName { span, epoch, digest }, since, now, || own);
}

pub(in crate::replica) fn tidy(env: &mut Env) {
    let Disk { past, slots, .. } = &mut *env.disk;
    past.tidy(env.cx.pace.real_now().as_micros() as i64, |span| slots.held(span).next().is_some());
}
