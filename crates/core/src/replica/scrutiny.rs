//! What each message needs before a role may act on it. No kind is trusted by default: a new one does not compile until
//! it has a place here. The journal's `what-one-node-can-change` gives the reasons, and the guards that are missing.

#![deny(clippy::wildcard_enum_match_arm)]

use crate::replica::env::Env;
use crate::replica::nearness::FarTellers;
use crate::replica::rumours::{self, Rumours, is_small};
use crate::types::{Ballot, RecoveryOrder, Roster, Sender, Span, kept};
use crate::wire::ring::OverlayMessage;
use crate::wire::{
    ErasureNews, Errand, Hold, Message, Order, Refusal, Relaying, Sweep, Tidings, TimeCheck, ToElection,
    ToEntry, ToMember, ToOrderer, ToParcels, ToRecovery, ToTransfer,
};

/// More bids than one epoch sees in a year.
const ROUND_LEAP_MAX: u32 = 1 << 26;

enum Need<'a> {
    /// It asks, hints or casts its sender's own vote, or its role weighs it.
    Nothing,
    /// It answers a question, and its role takes it only from a node that was asked.
    Question,
    /// One node's word is taken for it. The journal says what that can cost.
    Unguarded,
    /// Only a member of that span's roster can have sent it.
    Seat(Span, u64),
    /// The same, and this node may promise that ballot, so it must be within reach.
    Ballot(Span, Ballot),
    /// It acts on a roster, so its sender must be one that could have a seat there. So must that of the next two.
    Nearness(Span),
    /// It says that a roster is installed.
    SecondWord(Span, &'a Roster),
    BallotAndSecondWord(Order, &'a Roster),
    Mandate(&'a RecoveryOrder),
    MandateToHold(Span, &'a Hold),
    /// The sender must lead the attempt with that nonce.
    AgentsWord(Span, u64),
    /// It could have no proof, and the ring can do without it from 0.5.1 on.
    OlderRing,
}

fn need_of(message: &Message) -> Need<'_> {
    match message {
        Message::Member(message) => need_at_member(message),
        Message::Election(message) => need_at_election(message),
        Message::Orderer(message) => need_at_orderer(message),
        Message::Transfer(message) => need_at_transfer(message),
        Message::Recovery(message) => need_at_recovery(message),
        Message::Sounding(_) | Message::Challenge(_) => Need::Nothing,
        // The rest never come this way, so each need below must be met where the message is handled.
        Message::Entry(message) => need_at_entry(message),
        Message::Overlay(message) => need_at_overlay(message),
        // A poll needs two hosts, but hearsay of their agreement needs only one, and so does a timeline.
        Message::Time(TimeCheck::Ask { .. } | TimeCheck::Tell { .. } | TimeCheck::Retreats(_)) => {
            Need::Unguarded
        }
        Message::Erasures(
            ErasureNews::Digest(..)
            | ErasureNews::Known(..)
            | ErasureNews::Orders { .. }
            | ErasureNews::Gone(..)
            | ErasureNews::Left { .. },
        ) => Need::Unguarded,
        Message::Relaying(Relaying::Ask { .. } | Relaying::Hail { .. }) => Need::Nothing,
        Message::Relaying(Relaying::Terms { .. } | Relaying::Hailed { .. }) => Need::Unguarded,
        // Their mandates and sums are checked.
        Message::Tidings(
            Tidings::Digest(..)
            | Tidings::Sectors(..)
            | Tidings::News(..)
            | Tidings::Preface(..)
            | Tidings::Caveat(..),
        )
        | Message::Pulse(_)
        | Message::Postmark(_) => Need::Nothing,
        // What they carry comes here by itself. The transport checks who sent a relayed message.
        Message::Parcel(ToParcels::Piece { .. } | ToParcels::Cover { .. } | ToParcels::Want { .. })
        | Message::Relay { .. }
        | Message::Relayed { .. } => Need::Nothing,
        Message::DirectPathWorks | Message::DirectPathFails => Need::Nothing,
    }
}

fn need_at_entry(message: &ToEntry) -> Need<'_> {
    match message {
        ToEntry::Report(_) | ToEntry::Receipt { .. } => Need::Nothing,
        ToEntry::Outcome { .. }
        | ToEntry::Outcomes { .. }
        | ToEntry::Got { .. }
        | ToEntry::Declined { .. }
        | ToEntry::Told { .. }
        | ToEntry::Taken { .. }
        | ToEntry::HubFull { .. }
        | ToEntry::Peeked(_)
        | ToEntry::Inspected { .. }
        | ToEntry::Ordered { .. }
        | ToEntry::Erasing { .. } => Need::Question,
        ToEntry::Inspect { .. } | ToEntry::Ask { .. } | ToEntry::Peek(_) => Need::Nothing,
        ToEntry::Polled { .. } | ToEntry::Hot { .. } | ToEntry::Erase { .. } => Need::Unguarded,
    }
}

/// No answer rests on the overlay, but ranges move by it.
fn need_at_overlay(message: &OverlayMessage) -> Need<'_> {
    use OverlayMessage::*;
    match message {
        Ping(..) | Pong(..) | Stabilize(..) | Steady(..) | Lookup(..) | Taken(..) | Check(..) | Meet(..)
        | Spreading(..) | Compare(..) | Sums(..) | Pull(..) | Explain(..) | Twin(..) => Need::Nothing,
        State(..)
        | Found { .. }
        | Report(..)
        | Correct { .. }
        | Tell(..)
        | Introduce(..)
        | Spread(..)
        | Part { .. }
        | Pulled(..)
        | Confirmed { .. } => Need::Unguarded,
    }
}

fn need_at_member(message: &ToMember) -> Need<'_> {
    match message {
        ToMember::Installed { span, roster } => Need::SecondWord(*span, roster),
        ToMember::Prepare { order, roster } => Need::BallotAndSecondWord(*order, roster),
        // The quorum that its sender has had may be the sender alone.
        ToMember::Retire { span, roster } if is_small(roster) => Need::SecondWord(*span, roster),
        ToMember::Retire { span, .. } => Need::Nearness(*span),
        ToMember::Accept(accept) => Need::Ballot(accept.order.span, accept.order.ballot),
        ToMember::Sweep(Sweep { order, .. })
        | ToMember::Fetch { order, .. }
        | ToMember::Survey { order, .. } => Need::Ballot(order.span, order.ballot),
        // Those come again, one by one.
        ToMember::Accepts(_) => Need::Nothing,
        ToMember::Read(_)
        | ToMember::Peek(_)
        | ToMember::Vouch(_)
        | ToMember::Invite
        | ToMember::Recall { .. }
        | ToMember::RecallTag(_)
        | ToMember::CheckNotes(_)
        | ToMember::FarTeller { .. }
        | ToMember::Doubt { .. } => Need::Nothing,
    }
}

fn need_at_election(message: &ToElection) -> Need<'_> {
    match message {
        ToElection::Probe { order, roster, .. } => Need::SecondWord(order.span, roster),
        ToElection::Announce { route, .. } => Need::SecondWord(route.span, &route.roster),
        ToElection::Recover { order, .. } => Need::Mandate(order),
        ToElection::Recovered { .. } => Need::OlderRing,
        ToElection::Beat { order, .. } => Need::Ballot(order.span, order.ballot),
        ToElection::Handover { span, ballot, .. } => Need::Seat(*span, ballot.epoch),
        ToElection::Opinion { .. } | ToElection::SteersBy { .. } => Need::Nothing,
    }
}

fn need_at_orderer(message: &ToOrderer) -> Need<'_> {
    match message {
        ToOrderer::Refused { span, reason, .. } => match reason {
            Refusal::Outbid(ballot) => Need::Ballot(*span, *ballot),
            Refusal::Superseded(roster) => Need::SecondWord(*span, roster),
            Refusal::Behind | Refusal::Fenced(_) | Refusal::Unwilling | Refusal::Forked(..) => Need::Nothing,
        },
        ToOrderer::Submit(_)
        | ToOrderer::GetMany { .. }
        | ToOrderer::Poll(_)
        | ToOrderer::Accepted { .. }
        | ToOrderer::Reply { .. }
        | ToOrderer::Volunteer(..)
        | ToOrderer::Recalled { .. }
        | ToOrderer::NotesChecked(_)
        | ToOrderer::Untried { .. }
        | ToOrderer::Unrestored { .. }
        | ToOrderer::Neighbours { .. }
        | ToOrderer::Lagging { .. }
        | ToOrderer::WantsVouches { .. } => Need::Nothing,
    }
}

fn need_at_transfer(message: &ToTransfer) -> Need<'_> {
    match message {
        ToTransfer::Fill(fill) if is_small(&fill.route.roster) => {
            Need::SecondWord(fill.route.span, &fill.route.roster)
        }
        ToTransfer::Fill(fill) => Need::Nearness(fill.route.span),
        ToTransfer::SendPage(_) => Need::Unguarded,
        ToTransfer::Compare { .. }
        | ToTransfer::Compared { .. }
        | ToTransfer::Pull(_)
        | ToTransfer::Coming { .. }
        | ToTransfer::Chunk(_) => Need::Nothing,
    }
}

fn need_at_recovery(message: &ToRecovery) -> Need<'_> {
    match message {
        ToRecovery::Errand { span, nonce, errand } => match errand {
            Errand::Hold(hold) => Need::MandateToHold(*span, hold),
            Errand::Call(..)
            | Errand::List
            | Errand::Lend(_)
            | Errand::Draft(..)
            | Errand::Pledge
            | Errand::CallOff => Need::AgentsWord(*span, *nonce),
        },
        ToRecovery::Done { .. } | ToRecovery::Tally { .. } => Need::Nothing,
    }
}

/// Whether the role may have it. Any other is dropped, as the network might have done.
pub(super) fn passes(
    env: &mut Env,
    rumours: &mut Rumours,
    far_tellers: &mut FarTellers,
    from: &Sender,
    message: &Message,
) -> bool {
    let is_older_ring = !env.cx.config.requires_0_5_1;
    let mut is_believed = |env: &mut Env, span, roster: &Roster| {
        let is_believed = far_tellers.heeds(env, from, span, Some(roster.epoch))
            && rumours.believes(env, from, span, roster);
        if !is_believed {
            rumours::answer_unbelieved(env, from, message);
        }
        is_believed
    };
    match need_of(message) {
        Need::Nothing | Need::Question | Need::Unguarded => true,
        Need::Seat(span, epoch) => is_seated(env, from, span, epoch),
        Need::Ballot(span, ballot) => is_own_ballot(env, from, span, ballot),
        Need::Nearness(span) => far_tellers.heeds(env, from, span, None),
        Need::SecondWord(span, roster) => is_believed(env, span, roster),
        Need::BallotAndSecondWord(Order { span, ballot, .. }, roster) => {
            let is_its_own = ballot.epoch == roster.epoch && roster.seat_of(from.id()).is_some();
            (is_its_own || is_older_ring)
                && is_own_ballot(env, from, span, ballot)
                && is_believed(env, span, roster)
        }
        Need::Mandate(order) if order.mandate.is_none() && is_older_ring => true,
        Need::Mandate(order) => {
            order.is_signed_by(&env.cx.config.authorities) || !kept("an-agent-checks-its-order")
        }
        Need::MandateToHold(span, hold) => {
            hold.order.as_ref().map_or(is_older_ring, |order| orders_hold(env, order, from, span, hold))
                || !kept("a-party-checks-the-order")
        }
        Need::AgentsWord(span, nonce) => {
            env.disk.drafts.within(span).all(|draft| draft.nonce() != nonce || draft.is_led_by(from.id()))
        }
        Need::OlderRing => is_older_ring || !kept("word-needs-a-mandate"),
    }
}

fn is_own_ballot(env: &Env, from: &Sender, span: Span, ballot: Ballot) -> bool {
    is_seated(env, from, span, ballot.epoch) && is_within_reach(env, span, ballot)
}

/// Under any other epoch the sender only gets a refusal.
fn is_seated(env: &Env, from: &Sender, span: Span, epoch: u64) -> bool {
    let mut rosters = env.disk.slots.held(span).map(|(_, held)| &held.roster);
    !env.cx.config.requires_0_5_1
        || rosters.all(|roster| roster.epoch != epoch || roster.seat_of(from.id()).is_some())
        || !kept("an-order-comes-from-a-seat")
}

/// A round near the last would leave no bid to pass it, and have the member take its own disk for altered.
fn is_within_reach(env: &Env, span: Span, ballot: Ballot) -> bool {
    let promised = env.disk.slots.held(span).map(|(_, held)| held.promised);
    let mut rivals = promised.filter(|promised| promised.epoch == ballot.epoch);
    ballot.round <= ROUND_LEAP_MAX
        || rivals.any(|promised| ballot.round - ROUND_LEAP_MAX <= promised.round)
        || !kept("a-round-is-within-reach")
}

/// An order is spent once its span has had that recovery, or a later one.
fn orders_hold(env: &Env, order: &RecoveryOrder, from: &Sender, span: Span, hold: &Hold) -> bool {
    let roster = &hold.motion.roster;
    let held = env.disk.slots.held(span).map(|(_, held)| held.newest_roster().epoch);
    let mut epochs = held.chain(env.herald.lore.known.within(span).map(|(_, epoch)| epoch));
    (order.span, order.is_intact, order.plan.agent.id()) == (span, hold.is_intact, from.id())
        && roster.seat_of(from.id()) == Some(roster.lead)
        && roster.epoch >= order.epoch_min
        && epochs.all(|epoch| epoch < order.epoch_min)
        && order.is_signed_by(&env.cx.config.authorities)
}
