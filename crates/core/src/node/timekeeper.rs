//! Keeps the [ring clock](crate::context::ring_clock) with that of most hosts.
//!
//! A node asks its successor for the time along with a heartbeat, and now and then a random peer. If the two disagree it
//! asks more, each on another host, and takes the median.
//! No node's word counts for more than another's, so each side of a cut keeps its own time.

use std::time::Duration;

use crate::context::Context;
use crate::context::pace::RealTime;
use crate::ring::Overlay;
use crate::types::{Features, Id, Peer, Sender, ms, secs};
use crate::wire::TimeCheck;

/// A check that joins a heartbeat costs no packet. This is every second one.
const JOINED_INTERVAL: Duration = ms(1200);
/// For one that has packets of its own.
const CHECK_INTERVAL: Duration = secs(4);
/// Neighbours alone could lead one another astray, a little at each step round the ring.
const RANDOM_INTERVAL: Duration = secs(30);
/// While the node is not sure of its clock.
const UNSURE_INTERVAL: Duration = secs(1);
const WANTED_INTERVAL: Duration = ms(250);
/// How long a silent peer holds a poll up.
const PATIENCE: Duration = secs(1);
/// Nodes that all start together must agree for so long, or the first pairs to meet would each set a time of their own.
const SETTING_TIME: Duration = secs(2);
/// For so long after the table has grown, a peer with another time may speak for the other side of a cut.
const MEETING_TIME: Duration = secs(10);
const HOSTS_ASKED: usize = 5;
/// Clocks that may be this close agree.
const TOLERANCE_MICROS: i64 = 100_000;
/// The rest of a longer round trip was spent in a queue, which may have been on either way.
const ONE_WAY_MICROS_MAX: i64 = 150_000;

/// The least and the most that a peer's clock is ahead of this node's, in microseconds. Delays only part the two.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Lead {
    least: i64,
    most: i64,
}

impl Lead {
    /// Of an even number it takes the later, since clocks lose time far oftener than they gain it.
    fn median(leads: &[Lead]) -> Lead {
        let of = |bound: fn(&Lead) -> i64| {
            *leads.iter().map(bound).collect::<Vec<_>>().select_nth_unstable(leads.len() / 2).1
        };
        Lead { least: of(|lead| lead.least), most: of(|lead| lead.most) }
    }

    /// Zero, unless the clocks certainly differ.
    fn correction(self) -> i64 {
        let one_way = ((self.most - self.least) / 2).min(ONE_WAY_MICROS_MAX);
        match self {
            Lead { least: 1.., .. } => self.least + one_way,
            Lead { most: ..0, .. } => self.most - one_way,
            _ => 0,
        }
    }

    /// If the clocks agree after a correction, how far this node's may then be from the ring's.
    fn error_after(self, correction: i64) -> Option<Duration> {
        let (ahead, behind) = (correction.saturating_sub(self.least), self.most.saturating_sub(correction));
        (ahead.min(behind) >= -TOLERANCE_MICROS)
            .then(|| Duration::from_micros((ahead.max(behind) + TOLERANCE_MICROS) as u64))
    }
}

struct Witness {
    peer: Peer,
    asked_at: RealTime,
    lead: Option<Lead>,
    is_set: bool,
}

pub(super) struct Timekeeper {
    rng: fastrand::Rng,
    /// Those of the poll that is under way.
    witnesses: Vec<Witness>,
    /// Whether it has gone beyond its first witness.
    is_wide: bool,
    nonce: u32,
    began: Option<RealTime>,
    /// The size of the table then.
    ring_len: usize,
    meeting_ends: RealTime,
    random_due: RealTime,
    agreed_since: Option<RealTime>,
}

impl Timekeeper {
    pub fn new(cx: &Context) -> Timekeeper {
        let rng = fastrand::Rng::with_seed(cx.me.boot.0);
        Timekeeper {
            rng,
            witnesses: Vec::new(),
            is_wide: false,
            nonce: 0,
            began: None,
            ring_len: 0,
            meeting_ends: RealTime::default(),
            random_due: RealTime::default(),
            agreed_since: None,
        }
    }

    pub fn handle(&mut self, cx: &mut Context, from: &Sender, message: TimeCheck) {
        let (now, clock) = (cx.pace.real_now(), &cx.ring_clock);
        match message {
            TimeCheck::Ask { nonce } => {
                cx.send(&from.contact, TimeCheck::Tell { nonce, time: clock.at(now), is_set: clock.is_set })
            }
            TimeCheck::Tell { nonce, time, is_set } => {
                let is_awaited = |it: &&mut Witness| it.peer.id() == from.id() && it.lead.is_none();
                if let Some(witness) =
                    self.witnesses.iter_mut().find(is_awaited).filter(|_| nonce == self.nonce)
                {
                    let [least, most] = [now, witness.asked_at].map(|then| time.lead_over(clock.at(then)));
                    (witness.lead, witness.is_set) = (Some(Lead { least, most: most.max(least) }), is_set);
                }
            }
        }
    }

    /// It sets no alarm, as the node's ticks come often enough.
    pub fn advance(&mut self, cx: &mut Context, ring: &Overlay) {
        let now = cx.pace.real_now();
        let age = self.began.map_or(Duration::MAX, |began| now - began);
        if ring.listed_peer_count() > self.ring_len + self.ring_len / 8 {
            // The newcomers may be the other side of a cut, with a time of its own.
            self.meeting_ends = now + MEETING_TIME;
            (cx.ring_clock.is_disputed, cx.ring_clock.wants_check) = (true, true);
        }
        let is_sure = cx.ring_clock.sure_error(now).is_some();
        if self.witnesses.is_empty() {
            let is_joinable = |peer: &&Peer| {
                is_sure
                    && age >= JOINED_INTERVAL
                    && now < self.random_due
                    && cx.outbox.contains_key(&(peer.contact, false))
                    && peer.supports(Features::RING_CLOCK)
                    && !peer.shares_host(&cx.me)
            };
            let neighbour = ring.successor().filter(is_joinable).cloned();
            let interval = match is_sure {
                _ if cx.ring_clock.wants_check || !cx.ring_clock.is_set => WANTED_INTERVAL,
                true if neighbour.is_some() => JOINED_INTERVAL,
                true => CHECK_INTERVAL,
                false => UNSURE_INTERVAL,
            };
            if age >= interval && ring.is_joined() {
                (self.began, self.nonce, self.ring_len) =
                    (Some(now), self.rng.u32(..), ring.listed_peer_count());
                (self.is_wide, cx.ring_clock.wants_check) = (!is_sure, false);
                match neighbour {
                    Some(peer) => self.ask(cx, peer),
                    None => self.ask_at_random(cx, ring),
                }
            }
            return;
        }
        let answers = self.leads().count();
        let is_over = answers == self.witnesses.len() || age >= PATIENCE;
        let is_borne_out = is_sure && self.leads().any(|lead| lead.error_after(0).is_some());
        if is_over && !is_borne_out && !std::mem::replace(&mut self.is_wide, true) {
            self.began = Some(now);
            self.ask_at_random(cx, ring);
            self.advance(cx, ring);
        } else if is_over && answers > 0 {
            self.conclude(cx);
        } else if age >= CHECK_INTERVAL {
            cx.ring_clock.is_disputed = true;
            self.witnesses.clear();
        }
    }

    fn leads(&self) -> impl Iterator<Item = Lead> {
        self.witnesses.iter().filter_map(|witness| witness.lead)
    }

    /// The nodes of one host lose time together, so a host has one voice. Its own is asked only for want of another.
    fn ask_at_random(&mut self, cx: &mut Context, ring: &Overlay) {
        self.random_due = cx.pace.real_now() + RANDOM_INTERVAL;
        let successors = ring.successors();
        while self.witnesses.len() < if self.is_wide { HOSTS_ASKED } else { 1 } {
            let peers = ring.clockwise(Id(self.rng.u128(..))).chain(&successors);
            let is_fit = |peer: &&Peer| {
                peer.supports(Features::RING_CLOCK)
                    && !cx.is_me(peer)
                    && !self.witnesses.iter().any(|it| it.peer.id() == peer.id() || it.peer.shares_host(peer))
            };
            let housemate = || successors.iter().find(is_fit).filter(|_| self.witnesses.is_empty());
            let stranger = peers.filter(is_fit).find(|peer| !peer.shares_host(&cx.me));
            let Some(peer) = stranger.or_else(housemate).cloned() else { return };
            self.ask(cx, peer);
        }
    }

    fn ask(&mut self, cx: &mut Context, peer: Peer) {
        cx.send(&peer.contact, TimeCheck::Ask { nonce: self.nonce });
        self.witnesses.push(Witness { peer, asked_at: cx.pace.real_now(), lead: None, is_set: false });
    }

    fn conclude(&mut self, cx: &mut Context) {
        let (now, clock) = (cx.pace.real_now(), &mut cx.ring_clock);
        // Nobody asks a gateway, so one that outvoted a lone member would never agree with it.
        let own = (!cx.config.gateway).then_some((Lead::default(), clock.is_set));
        let voices = || self.witnesses.iter().filter_map(|it| Some((it.lead?, it.is_set))).chain(own);
        let is_any_set = voices().any(|(_, is_set)| is_set);
        let votes: Vec<Lead> = voices().filter(|(_, is_set)| *is_set == is_any_set).map(|it| it.0).collect();
        let correction = if self.is_wide { Lead::median(&votes).correction() } else { 0 };
        clock.correct(correction, now);
        if self.is_wide {
            clock.note_poll(self.witnesses[0].asked_at);
        }
        let is_agreed =
            correction.abs() <= TOLERANCE_MICROS && self.leads().any(|it| it.error_after(0).is_some());
        self.agreed_since = is_agreed.then(|| self.agreed_since.unwrap_or(now));
        clock.is_set |= is_any_set || self.agreed_since.is_some_and(|since| now - since >= SETTING_TIME);
        let dissenters = self.witnesses.iter().filter(|it| it.is_set).filter_map(|it| it.lead);
        let dissenters: Vec<Lead> =
            dissenters.filter(|lead| lead.error_after(correction).is_none()).collect();
        if now < self.meeting_ends {
            dissenters.iter().for_each(|lead| clock.beware_of_dates(lead.least - correction, now));
        }
        match self.leads().filter_map(|lead| lead.error_after(correction)).min() {
            Some(error) if dissenters.len() <= 1 => clock.confirm(error, now),
            _ => clock.is_disputed = true,
        }
        self.witnesses.clear();
    }
}
