//! An heir fetches its busy keys' notes before it takes over. The orderer may alone have some, and afterwards its word
//! would need a second.

use std::time::Duration;

use super::gaps::hurry_busy_keys;
use crate::replica::env::Env;
use crate::types::{Id, Span, Time, kept, ms, secs};

/// Beyond a timeout. The orderer holds its writes meanwhile, and gives an heir 600 ms beyond two.
const HOLD_MARGIN: Duration = ms(200);
/// An offer is repeated well within this, and one that was refused comes again only later.
const OFFER_LIFE: Duration = secs(2);
/// Promise 8 leaves no more.
const PUT_OFF_MAX: Duration = secs(20);

#[derive(PartialEq)]
pub(crate) enum Readiness {
    Ready,
    /// The offer is left unanswered, and comes again.
    Fetching,
    Behind,
}

struct Offer {
    span: Span,
    first_at: Time,
    latest_at: Time,
}

#[derive(Default)]
pub(super) struct Handovers(Vec<Offer>);

/// For an offer from that orderer. Only one that `may_wait` finds this node behind.
pub(crate) fn readiness(env: &mut Env, span: Span, orderer: Id, may_wait: bool) -> Readiness {
    if !kept("an-heir-fetches-its-notes-first") || !hurry_busy_keys(env, span) {
        return Readiness::Ready;
    }
    let (now, hold) = (env.cx.now, env.cx.links.timeout(orderer) + HOLD_MARGIN);
    let offers = &mut env.dropped.handovers.0;
    offers.retain(|it| now - it.latest_at < PUT_OFF_MAX);
    let known = offers.extract_if(.., |it| it.span == span).next();
    let mut offer = known.unwrap_or(Offer { span, first_at: now, latest_at: now });
    if now - offer.latest_at >= hold + OFFER_LIFE {
        offer.latest_at = now;
    }
    let readiness = match () {
        _ if now - offer.latest_at < hold => Readiness::Fetching,
        _ if may_wait && now - offer.first_at < PUT_OFF_MAX => Readiness::Behind,
        _ => Readiness::Ready,
    };
    offers.push(offer);
    readiness
}
