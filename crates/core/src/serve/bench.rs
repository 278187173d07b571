//! One entry node and a range of seven imagined members, for the tests of a single state machine.

use super::{Env, Grants, LocalReplica};
use crate::context::Context;
use crate::context::config::Config;
use crate::context::inflow::Inflow;
use crate::context::routes::Routes;
use crate::ring::Overlay;
use crate::types::{
    Ballot, Boot, Contact, Id, NodeKey, Peer, PeerInfo, Record, Roster, RosterInfo, Sender, Span, Stamp,
    Time, Version, Vote,
};
use crate::wire::{Content, KeyState, Message, Report, Route};

pub(super) const KEY: &str = "key";
pub(super) const TAG: u64 = 77;
const SEATS: u8 = 7;

pub(super) struct Bench {
    pub cx: Context,
    ring: Overlay,
    hints: Routes,
    grants: Grants,
}

struct NoReplica;

impl LocalReplica for NoReplica {
    fn has_lineage(&self) -> bool {
        true
    }

    fn known_route(&self, _: &Context, _: Id) -> Option<Route> {
        Some(route(Ballot::first(1)))
    }
}

fn peer(number: u8) -> PeerInfo {
    let contact = Contact { key: NodeKey([number; 32]), addr: ([127, 0, 0, 1], number.into()).into() };
    PeerInfo::new(contact, Boot(100 + u64::from(number)), number.to_string())
}

pub(super) fn key() -> Id {
    Id::of_key(KEY.as_bytes())
}

/// The node with that number. The first seven are the members, and the very first is the orderer.
pub(super) fn node(number: u8) -> Sender {
    Sender::new(peer(number).contact, peer(number).boot)
}

pub(super) fn route(ballot: Ballot) -> Route {
    let seats = (0..SEATS).map(|seat| Peer::new(peer(seat))).collect();
    let roster = RosterInfo { nonce: 1, ..RosterInfo::first(seats) };
    Route { span: Span::ALL, roster: Roster::new(roster), ballot }
}

/// What the key holds after that many writes.
pub(super) fn record(seq: u64) -> Record {
    Record::new(KEY.into(), seq.to_string().into(), Version { boot: Boot(1), serial: seq })
}

/// A member's report of [`record`], without the bytes.
pub(super) fn report(seat: u8, seq: u64) -> Report {
    let content = Content::Present { version: record(seq).version, len: 4 };
    let (vote, stamp) = (Vote::fresh(seat), Stamp { ballot: Ballot::first(1), seq });
    let state = Some(KeyState { size: SEATS, vote, stamp, content });
    Report { state, ..Report::empty(TAG, None) }
}

impl Bench {
    pub fn new() -> Bench {
        // A table that had yet to fill would make strangers of the members.
        let mut cx = Context::new(Config { table_capacity: 0, ..Config::new(peer(99), SEATS, 0) }, Time(0));
        Bench {
            ring: Overlay::new(&mut cx, Vec::new(), false),
            cx,
            hints: Routes::default(),
            grants: Grants::default(),
        }
    }

    pub fn in_upheaval() -> Bench {
        let mut bench = Bench::new();
        bench.ring.stage_upheaval(&mut bench.cx);
        bench
    }

    pub fn env(&mut self) -> Env<'_> {
        let Bench { cx, ring, hints, grants } = self;
        Env { cx, ring: crate::ring::Access::Own(ring), hints, grants, replica: &NoReplica }
    }

    pub fn go_to(&mut self, time: Time) {
        self.cx.pace.advance(time);
        self.cx.now = time;
    }

    /// From now on a long message is arriving from that node, or none is.
    pub fn stage_inflow(&mut self, sender: Option<Sender>) {
        let (arrived_len, best_rate, line_len, age, silence) = Default::default();
        let inflow = |it: Sender| Inflow {
            from: it.id(),
            len: 1 << 20,
            arrived_len,
            best_rate,
            line_len,
            age,
            silence,
        };
        self.cx.uplink.inflows = Some(Vec::from_iter(sender.map(inflow)));
    }

    /// What has been sent since the last call, by the receivers' numbers.
    pub fn sent(&mut self) -> Vec<(u8, Message)> {
        let mut sent = Vec::new();
        for ((to, _), messages) in self.cx.outbox.drain() {
            sent.extend(messages.into_iter().map(|message| (to.key.0[0], message)));
        }
        sent.sort_by_key(|(to, _)| *to);
        sent
    }
}
