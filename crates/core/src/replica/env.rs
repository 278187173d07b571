//! What a replica's roles work on for the length of one input. Nothing outside `replica` can reach it.

use std::time::Duration;

use crate::context::Context;
use crate::context::routes::Routes;
use crate::replica::archive::Archive;
use crate::replica::disk::{Barrier, Chore, Closed, Disk};
use crate::replica::dropped::DroppedNotes;
use crate::replica::lags::Lags;
use crate::replica::line::LineJudge;
use crate::replica::logbooks::Logbooks;
use crate::replica::recovery::Herald;
use crate::replica::rollback::old_runs::OldRuns;
use crate::replica::transfer::pacer::Pacer;
use crate::ring::Overlay;
use crate::rules::Holding;
use crate::types::{Contact, Id, Mode, Peer, Roster, Sender, Span, Summary, Time, kept};
use crate::wire::{Message, Reply, Route, ToOrderer};

const SHORT_LISTING_MAX: usize = 32;

/// What the node holds, and what it knows about that.
pub(crate) struct Holdings {
    pub disk: Disk,
    pub archive: Archive,
    dropped: DroppedNotes,
    /// The routes that holders have announced to this node.
    pub announced: Routes,
    old_runs: OldRuns,
    pacer: Pacer,
    line: LineJudge,
    pub logbooks: Logbooks,
    lags: Lags,
    pub herald: Herald,
    /// Replies that show state which is not yet synced, the oldest first.
    withheld: Vec<(Barrier, Contact, Message, Time)>,
}

pub(crate) struct Env<'a> {
    pub cx: &'a mut Context,
    pub ring: &'a mut Overlay,
    pub disk: &'a mut Disk,
    pub archive: &'a mut Archive,
    pub dropped: &'a mut DroppedNotes,
    pub announced: &'a mut Routes,
    pub old_runs: &'a mut OldRuns,
    pub pacer: &'a mut Pacer,
    pub line: &'a mut LineJudge,
    pub logbooks: &'a mut Logbooks,
    pub lags: &'a mut Lags,
    pub herald: &'a mut Herald,
    withheld: &'a mut Vec<(Barrier, Contact, Message, Time)>,
}

impl Holdings {
    pub fn new(cx: &mut Context, mut disk: Disk) -> Holdings {
        let archive = Archive::open(cx, &mut disk);
        Holdings {
            dropped: DroppedNotes::load(cx, &mut disk),
            old_runs: OldRuns::load(&mut disk),
            logbooks: Logbooks::open(&disk),
            herald: Herald::load(&mut disk, &cx.config),
            disk,
            archive,
            announced: Routes::default(),
            pacer: Pacer::default(),
            line: LineJudge::default(),
            lags: Lags::default(),
            withheld: Vec::new(),
        }
    }

    pub fn env<'a>(&'a mut self, cx: &'a mut Context, ring: &'a mut Overlay) -> Env<'a> {
        let Holdings {
            disk,
            archive,
            dropped,
            announced,
            old_runs,
            pacer,
            line,
            logbooks,
            lags,
            herald,
            withheld,
        } = self;
        disk.has_sums |= cx.config.requires_0_5;
        Env {
            cx,
            ring,
            disk,
            archive,
            dropped,
            announced,
            old_runs,
            pacer,
            line,
            logbooks,
            lags,
            herald,
            withheld,
        }
    }

    pub fn known_route(&self, cx: &Context, id: Id) -> Option<Route> {
        known_route(cx, &self.disk, &self.announced, id)
    }

    /// Sends the replies that were waiting for this batch.
    pub fn note_synced(&mut self, cx: &mut Context) {
        self.disk.note_synced();
        self.disk.gate().end_sync(cx.now).into_iter().for_each(|at| _ = cx.wake_after(at - cx.now));
        for (_, to, message, since) in
            self.withheld.extract_if(.., |(barrier, ..)| self.disk.is_synced(*barrier))
        {
            self.lags.note_answer(cx, since);
            send_reply(cx, &to, message);
        }
    }
}

/// A listing that fills several datagrams takes only what requests leave of the line.
fn send_reply(cx: &mut Context, to: &Contact, message: Message) {
    match &message {
        Message::Orderer(ToOrderer::Reply { reply: Reply::Surveyed(it), .. })
            if it.listing.len() > SHORT_LISTING_MAX =>
        {
            cx.send_bulk(to, message)
        }
        _ => cx.send(to, message),
    }
}

/// The newest roster for an ID that this node holds, or that a holder has announced to it. A route that was
/// only mentioned in a reply is never passed on, or two nodes could keep a stale one alive between them.
fn known_route(cx: &Context, disk: &Disk, announced: &Routes, id: Id) -> Option<Route> {
    let held = disk.slots.holding(id).map(|(span, holding)| holding.route(span));
    // One that seats this node, which holds nothing there, is what it announced before it let go.
    let is_current = |route: &Route| held.is_some() || route.roster.seat_of(cx.me.id()).is_none();
    announced.get(id, cx.now).filter(is_current).into_iter().chain(held).max_by_key(|route| route.ballot)
}

impl Env<'_> {
    /// Rises above the earlier runs that rosters name. Others would take such a seat, with its old address,
    /// for the newer record.
    pub fn outrank_own_seats(&mut self, span: Span) {
        let seats = self.disk.slots.held(span).flat_map(|(_, holding)| &holding.roster.seats);
        let rivals = seats.filter(|seat| self.cx.is_me(seat) && seat.incarnation >= self.cx.me.incarnation);
        if let Some(seat) =
            rivals.max_by_key(|seat| (seat.incarnation, seat.boot != self.cx.me.boot)).cloned()
        {
            self.ring.learn(self.cx, &seat);
        }
    }

    /// Sends a message once the disk has reached a barrier. Another node asks again if there is no room for it,
    /// but an orderer asks itself only once.
    pub fn send_synced(&mut self, barrier: Barrier, to: &Contact, message: impl Into<Message>) {
        if self.disk.is_synced(barrier) || !kept("a-reply-waits-for-its-sync") {
            send_reply(self.cx, to, message.into());
        } else if self.withheld.len() < self.cx.config.tuning.withheld_max || to.key == self.cx.me.contact.key
        {
            let message = message.into();
            let is_for_orderer = matches!(message, Message::Orderer(_));
            self.withheld.push((barrier, *to, message, self.cx.now));
            if is_for_orderer {
                self.lags.note_wait(self.withheld[0].3, self.cx.now);
                self.lags.tell(self.cx, to);
            }
        } else {
            self.cx.modes.note(Mode::WithheldFull);
        }
    }

    /// Takes a step of background work, which gives `None` while its records are fetched. So does this while it is not
    /// that chore's turn. Ask again at each tick.
    pub fn in_turn<T>(&mut self, chore: Chore, step: impl FnOnce(&mut Env) -> Option<T>) -> Option<T> {
        let backlog = if self.disk.is_congested() { usize::MAX } else { self.disk.backlog() };
        if let Err(closed) = self.disk.gate().begin_step(chore, self.cx.now, backlog) {
            match closed {
                Closed::ForThisTick => _ = self.cx.wake_after(Duration::ZERO),
                Closed::Until(at) => _ = self.cx.is_due(at),
                Closed::ForTheDevice => {}
            }
            return None;
        }
        let done = step(self);
        let has_written = chore.writes() && self.disk.backlog() > backlog;
        self.disk.gate().end_step(done.is_some(), has_written);
        done
    }

    /// The first summary of a span reads the buckets at its ends.
    pub fn summary_in_turn(&mut self, chore: Chore, span: Span) -> Option<Summary> {
        match self.disk.is_indexed(span) {
            true => self.disk.summary(span),
            false => self.in_turn(chore, |env| env.disk.summary(span)),
        }
    }

    /// An entry node has waited long for a key's orderer, and may have meant this node, even if it has been replaced.
    pub fn note_complaint(&mut self, id: Id) {
        let is_meant = |held: &Holding| {
            held.roster.anchor == self.cx.me.id() || self.cx.is_me(held.roster.orderer(held.promised).0)
        };
        if self.disk.slots.holding(id).is_some_and(|(_, held)| is_meant(held)) {
            self.line.note_setback(self.cx);
        }
    }

    /// What a member's slow disk may add to the wait for its answer. Nobody waits for one that is dead or going.
    pub fn lag_of(&self, member: &Peer) -> Duration {
        let lag = self.lags.allowance(member.id(), self.cx.now);
        let is_gone = || member.intake.is_closed() || self.ring.dead_since(member.id()).is_some();
        if lag.is_zero() || is_gone() { Duration::ZERO } else { lag }
    }

    /// Rule 25: whether a fellow has restarted since it was seated, so that its records may be anything.
    pub fn is_lone_word(&self, from: &Sender, span: Span) -> bool {
        let vote = self
            .disk
            .slots
            .holding(span.first)
            .and_then(|(_, it)| it.roster.vote_of_run(from.id(), from.boot));
        self.disk.has_sums
            && from.id() != self.cx.me.id()
            && vote.is_some_and(|vote| !vote.fresh)
            && kept("a-restarted-disk-ends-no-run")
    }

    pub fn is_in_outage(&self) -> bool {
        self.ring.weather().is_in_outage()
    }

    pub fn latest(&self, seat: &Peer) -> Peer {
        self.ring.latest(self.cx, seat)
    }

    pub fn latest_contact(&self, seat: &Peer) -> Contact {
        self.ring.latest_contact(self.cx, seat)
    }

    /// The newest that this node holds in a span, and those that have been announced to it.
    pub fn known_rosters(&self, span: Span) -> Vec<(Span, Roster)> {
        let held =
            self.disk.slots.pieces(span).into_iter().map(|(part, it)| (part, it.newest_roster().clone()));
        held.chain(self.announced.within(span, self.cx.now).map(|(part, it)| (part, it.clone()))).collect()
    }

    pub fn known_route(&self, id: Id) -> Option<Route> {
        known_route(self.cx, self.disk, self.announced, id)
    }
}

/// One node with an empty disk and no peers, for the tests of a single role.
#[cfg(test)]
pub(crate) struct Bench {
    pub cx: Context,
    pub ring: Overlay,
    pub holdings: Holdings,
}

#[cfg(test)]
impl Bench {
    pub fn contact(key: u8) -> Contact {
        Contact { key: crate::types::NodeKey([key; 32]), addr: ([127, 0, 0, 1], key.into()).into() }
    }

    pub fn new() -> Bench {
        use crate::context::config::Config;
        use crate::types::{Boot, PeerInfo};
        let config = Config::new(PeerInfo::new(Bench::contact(1), Boot(1), "a"), 3, 0);
        let disk = Disk::open(Box::new(crate::replica::founding::EmptyStore), &config);
        let mut cx = Context::new(config, Time(0));
        let ring = Overlay::new(&mut cx, Vec::new(), false);
        Bench { holdings: Holdings::new(&mut cx, disk), cx, ring }
    }

    pub fn env(&mut self) -> Env<'_> {
        self.holdings.env(&mut self.cx, &mut self.ring)
    }
}
