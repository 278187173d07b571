//! The state that a node's roles share: its context, disk, place on the ring, and one alarm.

use std::time::Duration;

use crate::context::Context;
use crate::departure::Offers;
use crate::disk::{Barrier, Disk, Meta};
use crate::estates::Estates;
use crate::event::{Event, Notice};
use crate::heat::Heat;
use crate::id::{Id, Span};
use crate::message::Route;
use crate::overlay::Overlay;
use crate::pace::RealTime;
use crate::packet::Message;
use crate::peer::{Contact, Lineage, Peer, Sender};
use crate::rereads::Rereads;
use crate::resends::Resends;
use crate::routes::Routes;
use crate::time::Time;

/// Beyond this many replies waiting for the disk, more are dropped, as the network might have.
const WITHHELD_MAX: usize = 1 << 15;

pub(crate) struct Local {
    pub cx: Context,
    pub disk: Disk,
    pub overlay: Overlay,
    pub announced: Routes,
    pub mentioned: Routes,
    pub estates: Estates,
    pub heat: Heat,
    pub offers: Offers,
    pub rereads: Rereads,
    pub resends: Resends,
    /// With the batch that stores it.
    lineage: Option<(Lineage, Barrier)>,
    /// Whether this run drew the lineage, as its founder.
    is_founding: bool,
    /// Replies that show state which is not yet synced.
    withheld: Vec<(Barrier, Contact, Message)>,
    /// The earliest time for which a role has asked to be woken.
    pub alarm: Time,
}

impl Local {
    pub fn new(mut cx: Context, mut disk: Disk) -> Local {
        let remembered = disk.meta(Meta::RememberedPeers).unwrap_or_default();
        let overlay = Overlay::new(&mut cx, remembered, disk.slots.holds_any());
        let stored = disk.meta(Meta::Lineage);
        let lineage = stored.map(|lineage| (lineage, Barrier::default()));
        let mut local = Local {
            alarm: cx.now,
            offers: Offers::default(),
            cx,
            disk,
            overlay,
            announced: Routes::default(),
            mentioned: Routes::default(),
            estates: Estates::default(),
            heat: Heat::default(),
            rereads: Rereads::default(),
            resends: Resends::default(),
            lineage,
            is_founding: false,
            withheld: Vec::new(),
        };
        match (stored, local.cx.config.lineage) {
            (Some(lineage), _) => local.notify(Notice::LineageKnown(lineage)),
            (None, Some(lineage)) => local.join_archive(lineage),
            (None, None) => {}
        }
        local.outrank_own_seats(Span::ALL);
        local
    }

    /// Rises above the earlier runs that rosters name. Others would take such a seat, with its old address,
    /// for the newer record.
    pub fn outrank_own_seats(&mut self, span: Span) {
        let seats = self.disk.slots.held(span).flat_map(|(_, holding)| &holding.roster.seats);
        let rivals = seats.filter(|seat| self.is_me(seat) && seat.incarnation >= self.cx.me.incarnation);
        if let Some(seat) =
            rivals.max_by_key(|seat| (seat.incarnation, seat.boot != self.cx.me.boot)).cloned()
        {
            self.overlay.learn(&mut self.cx, &seat);
        }
    }

    pub fn notify(&mut self, notice: Notice) {
        self.cx.events.push_back(Event::Notice(notice));
    }

    pub fn lineage(&self) -> Option<Lineage> {
        self.lineage.map(|(lineage, _)| lineage)
    }

    fn synced_lineage(&self) -> Option<Lineage> {
        self.lineage.filter(|(_, barrier)| self.disk.is_synced(*barrier)).map(|(lineage, _)| lineage)
    }

    /// What packets carry. A founder that told others of a lineage and then lost it would give way to its
    /// own archive. Any other node must say at once, or a restored founder would take it for a recruit.
    pub fn shown_lineage(&self) -> Option<Lineage> {
        if self.is_founding { self.synced_lineage() } else { self.lineage() }
    }

    pub fn found_archive(&mut self) {
        let lineage = Lineage(self.cx.rng.u64(..));
        self.set_lineage(lineage);
        self.is_founding = true;
    }

    fn set_lineage(&mut self, lineage: Lineage) {
        self.disk.set_meta(Meta::Lineage, &lineage);
        self.lineage = Some((lineage, self.disk.full_barrier()));
    }

    /// All that a node can hold before it has a lineage is a founder's empty first roster. The archive
    /// has moved on from that, so it must go before it can grow into a second one.
    pub fn join_archive(&mut self, lineage: Lineage) {
        self.disk.slots.clear();
        self.set_lineage(lineage);
    }

    /// Sends a message once the disk has reached a barrier.
    pub fn send_synced(&mut self, barrier: Barrier, to: &Contact, message: impl Into<Message>) {
        if self.disk.is_synced(barrier) {
            self.cx.send(to, message);
        } else if self.withheld.len() < WITHHELD_MAX {
            self.withheld.push((barrier, *to, message.into()));
        }
    }

    pub fn note_synced(&mut self) {
        let known_before = self.synced_lineage();
        self.disk.note_synced();
        for (_, to, message) in self.withheld.extract_if(.., |(barrier, ..)| self.disk.is_synced(*barrier)) {
            self.cx.send(&to, message);
        }
        if let (None, Some(lineage)) = (known_before, self.synced_lineage()) {
            self.notify(Notice::LineageKnown(lineage));
        }
    }

    /// Sets the alarm for after `wait`, and returns that time.
    pub fn wake_after(&mut self, wait: Duration) -> Time {
        let at = self.cx.now + wait;
        self.alarm = self.alarm.min(at);
        at
    }

    /// Whether a time has come. If not, the alarm is set for it.
    pub fn is_due(&mut self, at: Time) -> bool {
        if at > self.cx.now {
            self.alarm = self.alarm.min(at);
        }
        at <= self.cx.now
    }

    /// As [`Local::is_due`], by the clock that clients keep.
    pub fn has_passed(&mut self, deadline: RealTime) -> bool {
        self.is_due(self.cx.pace.paced(deadline))
    }

    /// Measures a round trip from a reply to a request that was first sent at `asked_at`.
    pub fn note_reply(&mut self, from: &Sender, asked_at: Time) {
        if from.contact.key != self.cx.me.contact.key {
            self.cx.links.note_reply(from.id(), self.cx.pace.stretch(self.cx.now - asked_at));
        }
    }

    /// Whether there is room to send something again. If not, `retry_at` is put off.
    pub fn may_resend(&mut self, retry_at: &mut Time, copies: usize, len: usize) -> bool {
        // A few go regardless, so that one key's resends can't starve another's until its deadline.
        let is_permitted = self.resends.permit(self.cx.now, copies, len) || self.cx.rng.u8(..16) == 0;
        if !is_permitted {
            let wait = self.cx.jitter(self.cx.links.stranger_timeout());
            *retry_at = self.wake_after(wait);
        }
        is_permitted
    }

    pub fn is_me(&self, peer: &Peer) -> bool {
        peer.contact.key == self.cx.me.contact.key
    }

    /// A run may start below an earlier one's incarnation. The one that was heard last is the one that is there.
    fn is_of_a_past_run(&self, known: &Peer, seat: &Peer) -> bool {
        known.boot != seat.boot && self.cx.links.heard_at(seat.id(), seat.boot).is_some()
    }

    fn newest<'a>(&'a self, seat: &'a Peer) -> &'a Peer {
        if self.is_me(seat) {
            return &self.cx.me;
        }
        let is_newer =
            |known: &&Peer| known.incarnation >= seat.incarnation && !self.is_of_a_past_run(known, seat);
        self.overlay.peer(seat.id()).filter(is_newer).unwrap_or(seat)
    }

    /// The newest record of a node that a roster names.
    pub fn latest(&self, seat: &Peer) -> Peer {
        self.newest(seat).clone()
    }

    /// Even of a node that is off the ring: one that is leaving can still be told of a seat.
    pub fn latest_contact(&self, seat: &Peer) -> Contact {
        let is_newer =
            |known: &&Peer| known.incarnation > seat.incarnation && !self.is_of_a_past_run(known, seat);
        let known = self.overlay.record(seat.id()).filter(is_newer);
        known.filter(|_| !self.is_me(seat)).unwrap_or_else(|| self.newest(seat)).contact
    }

    /// The newest roster for an ID that this node holds, or that a holder has announced to it. Only this is
    /// passed on: hearsay would keep itself alive.
    pub fn known_route(&self, id: Id) -> Option<Route> {
        let held = self.disk.slots.holding(id).map(|(span, holding)| holding.route(span));
        // One that seats this node, which holds nothing there, is what it announced before it let go.
        let is_current = |route: &Route| held.is_some() || route.roster.seat_of(self.cx.me.id()).is_none();
        self.announced
            .get(id, self.cx.now)
            .filter(is_current)
            .into_iter()
            .chain(held)
            .max_by_key(|route| route.ballot)
    }

    /// As [`Local::known_route`], or a newer one that a reply has mentioned.
    pub fn likely_route(&self, id: Id) -> Option<Route> {
        self.mentioned
            .get(id, self.cx.now)
            .into_iter()
            .chain(self.known_route(id))
            .max_by_key(|route| route.ballot)
    }
}
