//! An orderer begins no write after its client's deadline, however long the write was held up on its way.
//!
//! Its date on the ring's clock shows that, if both nodes are sure of theirs. Any other write is refused with a reading
//! of this node's own clock, and an entry node that still has time tries again by that. Its date binds it all the same,
//! since the entry node's clock may have stood still before it had the reading.

use super::claim::Claim;
use crate::context::Context;
use crate::context::pace::RealTime;
use crate::replica::env::Env;
use crate::rules::lateness::allows_for_cuts;
use crate::types::{Id, Sender, kept, ms};
use crate::wire::{Expiry, Outcome, Route};

pub(super) fn expired(cx: &Context) -> Outcome {
    expired_with(cx, None)
}

pub(super) fn expired_with(cx: &Context, route: Option<Route>) -> Outcome {
    Outcome::Expired { clock: cx.ring_clock.reading(cx.pace.real_now()).as_micros(), route }
}

/// Whether a cut may have lain between a write's entry node and most of these members, which its date does not allow for.
pub(super) fn may_hide_a_cut(env: &Env, claim: &Claim, expiry: Option<&Expiry>) -> bool {
    let Some(Expiry::At { date: Some(date), .. }) = expiry else { return false };
    let life = env.cx.config.deadline.max(ms(date.left_ms.into()));
    let (outset, was_ahead) =
        (env.cx.now.before(life), env.cx.ring_clock.has_been_ahead(life, env.cx.pace.real_now()));
    let were_apart =
        claim.roster.seats.iter().map(|it| was_ahead || env.ring.was_apart_after(env.cx, it.id(), outset));
    // The allowance goes by who the members are, so a seal that only renews their seats leaves it good.
    let epoch = date.epoch.filter(|it| (claim.same_members_from..=claim.roster.epoch).contains(it));
    // An entry node of 0.4.1 could not name an epoch.
    (env.cx.config.requires_0_5 || date.epoch.is_some())
        && !allows_for_cuts(date.epoch, epoch.unwrap_or(claim.roster.epoch), were_apart)
}

/// A node that is put back with its memory takes its sockets' writes again. Only its clock shows that, by lagging.
pub(super) fn is_stale(cx: &Context, expiry: Option<&Expiry>) -> bool {
    let now = cx.ring_clock.at(cx.pace.real_now());
    matches!(expiry, Some(Expiry::At { date: Some(date), .. }) if cx.ring_clock.is_set() && date.is_stale(now))
}

/// Each write of an entry node's is void until it has heard of a break, and its next poll may be seconds off.
pub(super) fn tell_of_breaks(cx: &mut Context, entry: &Sender, key: Id, expiry: Option<&Expiry>) {
    if matches!(expiry, Some(Expiry::At { date: Some(date), .. }) if cx.ring_clock.voids(key, date)) {
        cx.send(&entry.contact, cx.ring_clock.tell(0, false, cx.pace.real_now()));
    }
}

/// Whether a break may hide any length of time since the write's outset.
pub(super) fn is_void(env: &Env, claim: &Claim, key: Id, expiry: Option<&Expiry>) -> bool {
    let Some(Expiry::At { date: Some(date), .. }) = expiry else { return false };
    env.cx.ring_clock.voids(key, date)
        && !claim
            .timeline_of_term(env)
            .zip(date.outset.as_ref())
            .is_some_and(|(it, outset)| it.covers(key, outset))
}

/// Whether the write's time is up by the clock of one of these members, which the rest have outvoted.
pub(super) fn is_late_for_a_member(env: &Env, claim: &Claim, expiry: Option<&Expiry>) -> bool {
    let Some(Expiry::At { date: Some(date), .. }) = expiry else { return false };
    let (clock, is_member) = (&env.cx.ring_clock, |id| claim.roster.seat_of(id).is_some());
    clock.retreats.of(is_member).any(|it| date.is_past_without(it, clock.at(env.cx.pace.real_now())))
}

/// Whether a peer's clock has passed the write's date, and this node has yet to find out whose is wrong.
pub(super) fn may_be_late(cx: &mut Context, expiry: Option<&Expiry>, arrived: RealTime) -> bool {
    matches!(expiry, Some(Expiry::At { date: Some(date), .. }) if cx.ring_clock.holds_for_postmark(date, arrived))
}

/// The time from which a request must not be begun.
pub(super) fn expires_at(cx: &mut Context, key: Id, expiry: Option<&Expiry>) -> RealTime {
    let now = cx.pace.real_now();
    match expiry {
        Some(Expiry::At { orderers_clock, date }) => {
            let by_reading = now + (RealTime::from_micros(*orderers_clock) - cx.ring_clock.reading(now));
            let Some(date) = date else { return by_reading };
            let (likely, certain) = cx.ring_clock.time_until(key, date, now);
            let latest = by_reading.max(now + certain);
            if kept("a-date-binds-beside-a-reading") { latest.min(now + likely) } else { latest }
        }
        None => now + cx.config.deadline,
    }
}
