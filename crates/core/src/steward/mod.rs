//! Looks after the spans that a node holds but does not own: finds them an owner when they have none,
//! and says where they are until they may be dropped. It affects when things happen, never what is true.

mod doubt;

use std::collections::VecDeque;
use std::time::Duration;

use rangemap::{RangeInclusiveMap, RangeInclusiveSet};

use self::doubt::{Doubt, patience};
use crate::disk::{Holding, Slot};
use crate::event::Notice;
use crate::id::{Id, Span};
use crate::local::Local;
use crate::member;
use crate::message::{Order, Reply, Route, ToMember, ToSteward};
use crate::overlay::Neighbourhood;
use crate::owner::{BEAT_INTERVAL, Electorate, Owner, recovered};
use crate::peer::{Contact, Intake, Peer, Sender};
use crate::roster::{Roster, RosterInfo};
use crate::time::{Time, ms, secs};

const SILENCE_MAX: Duration = BEAT_INTERVAL.saturating_mul(2);
const ANNOUNCE_INTERVAL: Duration = secs(1);
/// How long the records of a dropped span are kept, in case it comes back.
const PURGE_DELAY: Duration = secs(30);
const LOOKUPS_MAX: usize = 256;
const PURGE_STEP: usize = 512;

pub(crate) struct Steward {
    /// The latest sign of a working owner.
    heard: RangeInclusiveMap<Id, Time>,
    /// Where the owner's latest beat said that nothing is left to do.
    settled: RangeInclusiveSet<Id>,
    doubts: Vec<Doubt>,
    announce_at: Time,
    /// Spans to announce to whichever node a lookup finds.
    lookups: Vec<(u64, Span)>,
    purges: VecDeque<(Span, Time)>,
    /// The newcomers that seals named at the last announcement.
    awaited: Vec<Contact>,
    pub is_stirred: bool,
}

impl Steward {
    pub fn new(now: Time) -> Steward {
        Steward {
            heard: RangeInclusiveMap::new(),
            settled: RangeInclusiveSet::new(),
            doubts: Vec::new(),
            announce_at: now,
            lookups: Vec::new(),
            purges: [(Span::ALL, now + PURGE_DELAY)].into(),
            awaited: Vec::new(),
            is_stirred: true,
        }
    }

    pub fn is_settled(&self, span: Span) -> bool {
        let is_vacant =
            self.doubts.iter().any(|doubt| doubt.is_vacant && doubt.span().overlap(span).is_some());
        self.settled.gaps(&span.range()).next().is_none() && !is_vacant
    }

    /// The members that a span has long been waiting for.
    pub fn missing(&self, span: Span, now: Time) -> Option<Vec<Peer>> {
        self.doubts
            .iter()
            .filter(|doubt| doubt.span().overlap(span).is_some())
            .find_map(|doubt| doubt.missing(now))
    }

    fn note_heard(&mut self, span: Span, at: Time, settled: bool) {
        self.heard.insert(span.range(), at);
        if settled {
            self.settled.insert(span.range())
        } else {
            self.settled.remove(span.range())
        }
        self.is_stirred |=
            self.doubts.extract_if(.., |doubt| doubt.span().overlap(span).is_some()).count() > 0;
    }

    /// A span has a new roster or a new owner, who gets a moment to make itself heard.
    pub fn follow_disk(&mut self, local: &mut Local, span: Span) {
        let wait = ms(100) + 3 * local.cx.links.stranger_timeout();
        let at = Time(local.wake_after(wait).0.saturating_sub(SILENCE_MAX.as_micros() as u64));
        self.note_heard(span, at, false);
        self.is_stirred = true;
        if local.disk.slots.held(span).any(|(_, holding)| holding.superseded.is_some()) {
            self.announce_at = self.announce_at.min(local.wake_after(wait));
        } else if local.disk.slots.held(span).next().is_none() {
            self.purges.push_back((span, local.cx.now + PURGE_DELAY));
        }
    }

    /// Someone else has had no answer from the owner. Unless it has just been heard, this node asks it too.
    pub fn share_doubt(&mut self, local: &mut Local, span: Span) {
        let pieces = local.disk.slots.pieces(Span::ALL);
        for (piece, holding) in pieces.into_iter().filter(|(piece, _)| piece.overlap(span).is_some()) {
            let recent = patience(local, holding.roster.owner(holding.promised).0) / 2;
            let heard =
                self.heard.overlapping(piece.range()).filter(|(_, heard)| local.cx.now - **heard > recent);
            for stale in heard.filter_map(|(range, _)| piece.overlap(range.into())).collect::<Vec<_>>() {
                self.heard.remove(stale.range());
                self.is_stirred = true;
            }
        }
    }

    pub fn handle(&mut self, local: &mut Local, owner: &mut Owner, from: &Sender, message: ToSteward) {
        match message {
            ToSteward::Beat { order, settled, knows, .. } => {
                let Some(vote) = member::admit(local, &from.contact, order.span, order.ballot) else {
                    return;
                };
                self.follow_disturbances(local, owner);
                self.note_heard(order.span, local.cx.now, settled);
                let me = &local.cx.me;
                let peer = (knows != (me.boot, me.incarnation)).then(|| me.clone());
                local.send_synced(
                    local.disk.slots_barrier(),
                    &from.contact,
                    order.answer(Reply::Alive { vote, peer }),
                );
            }
            ToSteward::Probe { order, roster, canvass } => {
                self.handle_probe(local, owner, from, order, &roster, canvass)
            }
            ToSteward::Opinion { tag, vote, vacant } => {
                if let Some(doubt) = self.doubts.iter_mut().find(|doubt| doubt.tag == tag) {
                    doubt.handle_opinion(local, from, vote, vacant);
                    self.is_stirred = true;
                }
            }
            ToSteward::Announce { route, held_epoch } => {
                local.announced.learn(&route, local.cx.now);
                member::learn_roster(local, route.span, &route.roster);
                self.follow_disturbances(local, owner);
                // A ring successor that is no member may be the only node that a forgotten holder still talks to.
                let held = local.disk.slots.pieces(route.span).into_iter();
                let mut known: Vec<_> =
                    held.map(|(span, holding)| (span, holding.route(span).roster)).collect();
                let announced = local.announced.within(route.span, local.cx.now);
                known.extend(announced.map(|(span, roster)| (span, roster.clone())));
                for (span, roster) in known {
                    if roster.epoch > route.roster.epoch {
                        local.send_synced(
                            local.disk.slots_barrier(),
                            &from.contact,
                            ToMember::Installed { span, roster },
                        );
                    }
                }
                owner.handle_announcement(local, &from.contact, route.span, held_epoch);
            }
            ToSteward::Handover { span, ballot } => {
                for (piece, holding) in local.disk.slots.pieces(span) {
                    if holding.route(piece).ballot == ballot && !local.cx.me.intake.is_closed() {
                        owner.claim(local, holding.route(piece), Electorate::AnyQuorum);
                    }
                }
            }
            ToSteward::Recover { span } => self.recover(local, owner, span),
        }
    }

    /// Lets both roles see what has changed on the disk, before either acts on the old state.
    pub fn follow_disturbances(&mut self, local: &mut Local, owner: &mut Owner) {
        while let Some(span) = local.disk.slots.disturbed.pop() {
            local.outrank_own_seats(span);
            owner.follow_disk(local, span);
            self.follow_disk(local, span);
        }
    }

    fn handle_probe(
        &mut self,
        local: &mut Local,
        owner: &mut Owner,
        from: &Sender,
        order: Order,
        roster: &Roster,
        canvass: bool,
    ) {
        member::learn_roster(local, order.span, roster);
        self.follow_disturbances(local, owner);
        let Some(vote) = member::check(local, &from.contact, order.span, order.ballot) else { return };
        owner.reassure(local, order.span, &from.contact);
        if canvass {
            self.share_doubt(local, order.span);
        }
        if self.is_stirred {
            self.raise_doubts(local, owner);
        }
        let vacant: RangeInclusiveSet<Id> =
            self.doubts.iter().filter(|doubt| doubt.is_vacant).map(|doubt| doubt.span().range()).collect();
        let is_blamed = roster.is_well_formed() && local.is_me(roster.owner(order.ballot).0);
        let vacant = vacant.gaps(&order.span.range()).next().is_none()
            || is_blamed && owner.claimed(order.span).next().is_none();
        local.cx.send(&from.contact, ToSteward::Opinion { tag: order.tag, vote, vacant });
    }

    /// Starts a doubt for each part whose owner is overdue, known dead, or this node without a claim.
    fn raise_doubts(&mut self, local: &mut Local, owner: &Owner) {
        for (piece, holding) in local.disk.slots.pieces(Span::ALL) {
            if holding.superseded.is_some() {
                continue;
            }
            let promised = holding.roster.owner(holding.promised).0;
            let mut tended: RangeInclusiveSet<Id> =
                owner.claimed(piece).chain(self.doubts.iter().map(Doubt::span)).map(Span::range).collect();
            if !local.is_me(promised) {
                // A beat since its death was reported shows that the report is stale.
                let dead_since = local.overlay.dead_since(promised.id());
                for (range, heard) in self.heard.overlapping(piece.range()) {
                    let silence_max = if dead_since.is_some() { secs(1) } else { SILENCE_MAX };
                    if dead_since.is_none_or(|since| *heard > since) && !local.is_due(*heard + silence_max) {
                        tended.insert(range.clone());
                    }
                }
            }
            for gap in tended.gaps(&piece.range()) {
                self.heard.remove(gap.clone());
                self.doubts.push(Doubt::new(local, holding.route((&gap).into()), holding.hollow));
            }
        }
    }

    pub fn advance(&mut self, local: &mut Local, owner: &mut Owner) {
        self.raise_doubts(local, owner);
        self.is_stirred = false;
        for doubt in &mut self.doubts {
            if let Some(electorate) = doubt.pursue(local) {
                owner.claim(local, doubt.route.clone(), electorate);
            }
        }
    }

    pub fn handle_timer(&mut self, local: &mut Local) {
        self.is_stirred = true;
        if local.cx.now >= self.announce_at {
            self.announce_at = local.cx.now + ANNOUNCE_INTERVAL;
            self.announce(local);
            self.remind_newcomers(local);
        }
        self.purge(local);
    }

    /// Spans that have moved on are announced to their new members, who may need them or retire them.
    /// Those, and spans that are stuck, are also announced to the ring successor, where requests arrive.
    fn announce(&mut self, local: &mut Local) {
        let mut unsettled: Vec<Span> = self
            .doubts
            .iter()
            .filter(|doubt| doubt.missing(local.cx.now).is_some())
            .map(Doubt::span)
            .collect();
        for (span, holding) in local.disk.slots.pieces(Span::ALL) {
            if let Some(newer) = &holding.superseded {
                for seat in &newer.seats {
                    let to = local.latest(seat).contact;
                    local.cx.send(
                        &to,
                        ToSteward::Announce { route: holding.route(span), held_epoch: holding.roster.epoch },
                    );
                }
                unsettled.push(span);
            }
        }
        unsettled.into_iter().for_each(|span| self.find_successors(local, span));
    }

    /// Keeps the newcomers that a seal names from leaving before it is installed.
    fn remind_newcomers(&mut self, local: &mut Local) {
        let mut awaited = Vec::new();
        for (_, holding) in local.disk.slots.held(Span::ALL).filter(|(_, held)| held.superseded.is_none()) {
            let seats = holding.verdict.seal.iter().flat_map(|next| &next.seats);
            let newcomers = seats.filter(|seat| holding.roster.seat_of(seat.id()).is_none());
            awaited.extend(newcomers.map(|seat| local.latest_contact(seat)));
        }
        // Most seals are installed within a round trip, and need no reminder.
        for newcomer in std::mem::replace(&mut self.awaited, awaited) {
            if self.awaited.contains(&newcomer) {
                local.cx.send(&newcomer, ToMember::Invite);
            }
        }
    }

    fn find_successors(&mut self, local: &mut Local, span: Span) {
        if local.overlay.is_joined() && self.lookups.len() < LOOKUPS_MAX {
            let tag = local.cx.next_serial();
            self.lookups.push((tag, span));
            local.overlay.lookup(&mut local.cx, tag, span.middle(), false);
        }
    }

    /// Every node whose range the span reaches into is told, or a recovery there would find no holder.
    pub fn handle_found(&mut self, local: &mut Local, tag: u64, found: &Option<Neighbourhood>) {
        let Some((_, span)) = self.lookups.extract_if(.., |(asked, _)| *asked == tag).next() else { return };
        let Some((successor, told)) = found
            .as_ref()
            .and_then(|around| Some((around.successors.first()?, span.part_in(around, span.middle())?)))
        else {
            return;
        };
        for (piece, holding) in local.disk.slots.pieces(span) {
            let (route, held_epoch) = (holding.route(piece), holding.roster.epoch);
            local.cx.send(&successor.contact, ToSteward::Announce { route, held_epoch });
        }
        span.without(told).for_each(|rest| self.find_successors(local, rest));
    }

    /// Deletes, a little at a time, the records of spans that this node no longer holds.
    fn purge(&mut self, local: &mut Local) {
        let Some(&(span, _)) = self.purges.front().filter(|(_, at)| *at <= local.cx.now) else { return };
        // Records under no slot at all were salvaged, and may be the only copy until other ranges arrive.
        // None will arrive at a node that they have filled.
        let is_crowded = local.cx.me.intake != Intake::Open && local.overlay.successors().len() >= 3;
        let has_spares = local.cx.config.replicas > 1 && (local.disk.slots.holds_any() || is_crowded);
        for (part, slot) in local.disk.slots.parts(span) {
            if matches!(slot, Some(Slot::Fence(_))) || slot.is_none() && has_spares {
                local.disk.remove_tombstones(part, |_| true);
                if local.disk.summary(part).count > 0 {
                    let records = local.disk.records_up_to(part, PURGE_STEP, 1 << 20);
                    records
                        .iter()
                        .for_each(|(id, _, record)| local.disk.replace_record(*id, Some(record), None));
                    if !records.is_empty() {
                        local.wake_after(ms(20));
                        return;
                    }
                }
            }
        }
        self.purges.pop_front();
        if !has_spares && local.cx.config.replicas > 1 && span == Span::ALL {
            // The first seat may be long in coming.
            self.purges.push_back((span, local.cx.now + PURGE_DELAY));
        }
        local.wake_after(ms(20));
    }

    /// Obeys an operator. Where this node is a member, it calls the roll of survivors. Where nobody is,
    /// the span starts again here, with whatever records this disk still has.
    fn recover(&mut self, local: &mut Local, owner: &Owner, span: Span) {
        self.raise_doubts(local, owner);
        for doubt in self.doubts.iter_mut().filter(|doubt| doubt.span().overlap(span).is_some()) {
            doubt.begin_recovery(local);
        }
        self.is_stirred = true;
        if local.disk.slots.held(span).any(|(_, holding)| holding.superseded.is_none())
            || local.lineage().is_none()
        {
            return;
        }
        let known = local.known_route(span.first).map_or(0, |Route { roster, .. }| roster.epoch);
        let (me, nonce) = (local.cx.me.clone(), local.cx.rng.u64(..));
        let epoch = local.disk.slots.epoch_max().max(known);
        let alone = RosterInfo {
            epoch,
            nonce,
            anchor: me.id(),
            seats: vec![me],
            lead: 0,
            serving: false,
            recovered_at: 0,
        };
        let roster = recovered(local, alone);
        local.disk.slots.set(span, Slot::Held(Holding::new(roster, false)));
        local.notify(Notice::Recovered(span));
    }

    pub fn describe(&self) -> String {
        self.doubts.iter().map(|doubt| format!("  {doubt:?}\n")).collect()
    }
}
