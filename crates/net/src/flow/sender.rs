//! Shares one uplink among all of a node's flows.
//!
//! The uplink's rate is learned once and outlives every flow, so a value for a stranger leaves at full speed. A path
//! has a rate of its own only after a queue that other paths did not meet.

use ringkeep_core::{Contact, NodeKey, Outflow, Unsent, Way};

use super::findings::Findings;
use super::gauge::{Delivery, Mark, Verdict};
use super::layout::{Ack, PIECE_LEN};
use super::pacer::Pacer;
use super::path::{Path, Rank};
use super::room::Room;
use super::soundings::{Soundings, Totals, is_any_calm};
use super::strain::Strain;
use super::{RATE_GUESS, Seconds};
use crate::session::DATAGRAM_LEN_MAX;
use crate::wire::{Lane, PACKET_LEN_MAX};

/// Of IP, UDP and Ethernet.
const HEADERS_LEN: usize = 42;
const ON_WIRE_LEN: usize = DATAGRAM_LEN_MAX + HEADERS_LEN;
/// Someone is waiting for a value, so it yields less than a copy does.
const VALUE_RATE_MIN: f64 = 64_000.0;
/// Pieces leave this far ahead of their time, so that one wakeup serves several.
const LEAD: Seconds = 0.002;
/// The longest that short messages hold the next piece back.
const HOLD_MAX: Seconds = 0.05;
/// For how long a path counts as calm, and its rate as one that the uplink can carry.
const CALM_LIFE: Seconds = 0.3;
const CALM_RATE_LIFE: Seconds = 3.0;
const MUCH_MORE: f64 = 1.5;
const FAR_LAG: Seconds = 0.35;
const REST: Seconds = 2.0;
const SILENCE_MAX: Seconds = 6.0;
const IDLE_MAX: Seconds = 10.0;
/// By then the sender has given up, or sent it again.
const STALE_AFTER: Seconds = 30.0;
/// Past the first limit, a new path takes an idle one's place. A line of 1 Gbit/s has about 1,000 bundles in flight.
const PATHS_KEPT: usize = 512;
const PATHS_MAX: usize = 2048;
const MESSAGES_A_PATH: usize = 1024;
const WINDOW_MAX: usize = 4096;
const TURN_TIME: Seconds = 0.0005;
const PATHS_A_PROBE: usize = 8;

/// Limits that differ between values and copies.
struct Limits {
    /// Pieces in flight beyond all that were ever acknowledged. They leave as a train, which measures a slow link.
    first_flight: usize,
    /// The same for one path, whose peer may be dead.
    first_flight_on_path: usize,
    queued_bytes: usize,
    rate_min: f64,
}

fn limits(lane: Lane) -> Limits {
    match lane {
        Lane::Bulk => {
            Limits { first_flight: 10, first_flight_on_path: 12, queued_bytes: 16 << 20, rate_min: 0.0 }
        }
        _ => Limits {
            first_flight: 64,
            first_flight_on_path: 280,
            queued_bytes: 64 << 20,
            rate_min: VALUE_RATE_MIN,
        },
    }
}

pub struct Sender {
    paths: Vec<Path>,
    uplink: Pacer,
    findings: Findings,
    strain: Strain,
    room: Room,
    soundings: Soundings,
    /// Of short messages, and of pieces that were acknowledged.
    bytes_through: f64,
    /// `--max-upload`.
    cap: Pacer,
    pieces_acked: usize,
    last_piece_at: Seconds,
    last_value_at: Seconds,
    /// While the sender waits: when the next piece is due, if ever.
    due_at: Option<Seconds>,
    turn: Option<Turn>,
    /// When peers last had to be asked what became of their pieces. Among many, a few always are.
    pub probed_at: Seconds,
    /// Messages that were given up.
    pub dropped: u64,
}

/// A message that has been chosen keeps its turn for a moment, since choosing goes through every path.
#[derive(Clone, Copy)]
struct Turn {
    place: usize,
    message: usize,
    /// The pieces that its window has room for.
    room: usize,
    until: Seconds,
}

pub enum Next {
    /// A piece for this peer has been written.
    Piece(Contact, Lane),
    /// Until then, or until there is a message to send.
    Wait(Option<Seconds>),
}

impl Sender {
    pub fn new(cap: Option<u64>) -> Sender {
        Sender {
            paths: Vec::new(),
            uplink: Pacer::new(RATE_GUESS),
            findings: Findings::default(),
            strain: Strain::default(),
            room: Room::default(),
            soundings: Soundings::default(),
            bytes_through: 0.0,
            cap: Pacer::new(cap.map_or(f64::INFINITY, |cap| cap.max(1) as f64)),
            pieces_acked: 0,
            last_piece_at: 0.0,
            due_at: None,
            turn: None,
            last_value_at: Seconds::MIN,
            probed_at: Seconds::MIN,
            dropped: 0,
        }
    }

    /// The rate at which a value would leave. After a rest, a low one counts only if it has been confirmed: someone
    /// is waiting, and a value that is refused for the rate can't show it to be wrong.
    fn value_rate(&self, now: Seconds) -> f64 {
        let is_rested = now > self.last_value_at + REST;
        let fresh = is_rested.then(|| self.findings.confirmed(now).map_or(RATE_GUESS, |rate| 0.95 * rate));
        self.uplink.rate.max(fresh.unwrap_or(0.0))
    }

    fn wake_for_value(&mut self, to: &Contact, now: Seconds) {
        let (old, rate) = (self.uplink.rate, self.value_rate(now));
        if rate > old {
            let others = self.paths.iter_mut().filter(|path| path.to != *to && !path.messages.is_empty());
            others.for_each(|path| path.pacer.rate = path.pacer.rate.min(old));
            self.uplink.resume(rate, now);
        }
        if rate > MUCH_MORE * old && self.findings.confirmed(now).is_none() {
            // In case the link is slow after all, only a first flight leaves before there is news.
            self.pieces_acked = self.paths.iter().map(Path::in_flight).sum();
        }
        self.last_value_at = now;
    }

    /// A message that is already on its way to that peer is not sent twice.
    pub fn enqueue(&mut self, to: Contact, lane: Lane, kind: u8, bytes: Vec<u8>, now: Seconds) {
        self.turn = None;
        if lane == Lane::Requests {
            self.wake_for_value(&to, now);
        }
        let messages = || self.paths.iter().flat_map(|path| path.messages.iter().map(move |it| (path, it)));
        if messages().any(|(path, message)| path.to == to && message.bytes == bytes) {
            return;
        }
        let queued: usize = messages().filter(|(_, it)| it.lane == lane).map(|(_, it)| it.bytes.len()).sum();
        let fits =
            (1..=PACKET_LEN_MAX).contains(&bytes.len()) && queued + bytes.len() <= limits(lane).queued_bytes;
        match fits.then(|| self.path_to(to, now)).flatten() {
            Some(path) if path.messages.len() < MESSAGES_A_PATH => path.push(lane, kind, bytes, now),
            _ => self.dropped += 1,
        }
    }

    fn path_to(&mut self, to: Contact, now: Seconds) -> Option<&mut Path> {
        if let Some(at) = self.paths.iter().position(|path| path.to == to && !path.is_worn()) {
            return self.paths.get_mut(at);
        }
        if self.paths.len() >= PATHS_KEPT {
            match self.paths.iter().position(|path| path.messages.is_empty() && !path.is_sounded) {
                Some(idle) => drop(self.paths.remove(idle)),
                None => (self.paths.len() < PATHS_MAX).then_some(())?,
            }
        }
        Some(self.paths.push_mut(Path::new(to, fastrand::u32(..), now)))
    }

    /// Counts a short message against the uplink, so that pieces make room for it.
    pub fn note_datagram(&mut self, len: usize, now: Seconds) {
        let limit = self.uplink.clear_at.max(self.last_piece_at + HOLD_MAX);
        self.uplink.charge(len + HEADERS_LEN, 0.0, now);
        self.bytes_through += (len + HEADERS_LEN) as f64;
        self.uplink.clear_at = self.uplink.clear_at.min(limit);
    }

    pub fn pieces_lost(&self) -> u64 {
        self.strain.pieces_lost
    }

    pub fn is_capped(&self) -> bool {
        self.cap.rate.is_finite()
    }

    /// For copies that go by TCP. Returns when the bytes may leave.
    pub fn reserve_under_cap(&mut self, len: usize, now: Seconds) -> Seconds {
        self.cap.charge(len, 0.0, now);
        self.cap.clear_at
    }

    fn note_lateness(&mut self, lateness: Seconds) {
        let on_paths = self.paths.iter_mut().map(|path| &mut path.pacer);
        on_paths.chain([&mut self.uplink, &mut self.cap]).for_each(|pacer| pacer.note_lateness(lateness));
    }

    fn give_up(&mut self, now: Seconds) {
        self.paths.retain_mut(|path| {
            path.write_off_losses(&mut self.strain, now);
            let before = path.messages.len();
            path.messages.retain(|message| message.is_begun || now < message.since + STALE_AFTER);
            let patience = if path.in_flight() > 0 { SILENCE_MAX } else { IDLE_MAX };
            let is_over = now >= path.waiting_since + patience && (path.in_flight() > 0 || before == 0);
            self.dropped += (before - if is_over { 0 } else { path.messages.len() }) as u64;
            !is_over
        });
    }

    /// How many more pieces a path may have in flight.
    fn free_window(&self, path: &Path, lane: Lane, in_flight: usize) -> usize {
        let (limits, rate) = (limits(lane), path.pacer.rate.min(self.uplink.rate));
        let pipe = (2.0 * rate.max(limits.rate_min) * (path.round_trip() + HOLD_MAX)) as usize / ON_WIRE_LEN;
        let window = (limits.first_flight_on_path + path.pieces_acked).min(pipe + 4).min(WINDOW_MAX);
        let on_uplink = (limits.first_flight + self.pieces_acked).saturating_sub(in_flight);
        if path.probes > 0 { 0 } else { window.saturating_sub(path.in_flight()).min(on_uplink) }
    }

    fn due(&self, path: &Path, lane: Lane) -> Seconds {
        let capped = if lane == Lane::Bulk { self.cap.clear_at } else { 0.0 };
        self.uplink.clear_at.max(path.pacer.clear_at).max(capped)
    }

    fn goes_on(&self, turn: &Turn, now: Seconds) -> bool {
        let path = &self.paths[turn.place];
        let message = &path.messages[turn.message];
        turn.room > 0
            && now < turn.until
            && message.pieces_due() > 0
            && self.due(path, message.lane) <= now + LEAD
    }

    fn take_turn(&mut self, turn: Turn, now: Seconds, out: &mut Vec<u8>) -> Next {
        self.turn = Some(Turn { room: turn.room - 1, ..turn });
        self.write(turn.place, Some(turn.message), turn.room == 1, now, out)
    }

    fn sound(&mut self, now: Seconds, out: &mut Vec<u8>) -> Option<Contact> {
        let (pieces_acked, pieces_lost) = (self.pieces_acked as u64, self.strain.pieces_lost);
        let totals =
            Totals { bytes: self.uplink.total, bytes_through: self.bytes_through, pieces_acked, pieces_lost };
        let uplink = (self.uplink.rate, self.last_value_at);
        if let Some(delivered) = self.soundings.review(&mut self.paths, totals, uplink, now) {
            self.uplink.cut(delivered, 0.0, (now, totals.bytes), Lane::Requests, now);
        }
        let place = self.soundings.take_due(&self.paths, now)?;
        let path = &mut self.paths[place];
        path.write_sounding(Mark { at: now, on_path: path.pacer.total, on_uplink: totals.bytes }, out);
        Some(path.to)
    }

    pub fn next(&mut self, now: Seconds, out: &mut Vec<u8>) -> Next {
        out.clear();
        if let Some(to) = self.sound(now, out) {
            return Next::Piece(to, Lane::Probe);
        }
        if let Some(turn) = self.turn.take().filter(|turn| self.goes_on(turn, now)) {
            return self.take_turn(turn, now, out);
        }
        self.give_up(now);
        if let Some(due_at) = self.due_at.take() {
            self.note_lateness(now - due_at);
        }
        let in_flight = self.paths.iter().filter(|path| path.probes == 0).map(Path::in_flight).sum();
        let (mut best, mut wake) = (None::<(Rank, _, _, _)>, f64::INFINITY);
        let mut held = f64::INFINITY;
        for (place, path) in self.paths.iter().enumerate() {
            if path.probe_due().is_some_and(|due| due <= now) {
                let silent = self.paths.iter().filter(|path| path.probes > 0).count();
                if (silent + 1) * PATHS_A_PROBE >= self.paths.len() {
                    self.probed_at = now;
                }
                return self.write(place, None, true, now, out);
            }
            let end = path.messages.is_empty().then_some(path.waiting_since + IDLE_MAX);
            wake = [path.probe_due(), path.loss_due(), end].into_iter().flatten().fold(wake, f64::min);
            let Some((at, rank)) = path.next_message() else { continue };
            let lane = path.messages[at].lane;
            let due = self.due(path, lane);
            match self.free_window(path, lane, in_flight) {
                0 => {}
                _ if due > now + LEAD => held = held.min(due),
                room if best.is_none_or(|(other, ..)| rank < other) => best = Some((rank, place, at, room)),
                _ => {}
            }
        }
        match best {
            Some((_, place, message, room)) => {
                self.take_turn(Turn { place, message, room, until: now + TURN_TIME }, now, out)
            }
            None => {
                self.due_at = Some(held);
                Next::Wait(Some(wake.min(held)).filter(|wake| wake.is_finite()))
            }
        }
    }

    fn write(
        &mut self,
        place: usize,
        at: Option<usize>,
        is_last: bool,
        now: Seconds,
        out: &mut Vec<u8>,
    ) -> Next {
        let path = &mut self.paths[place];
        let lane = at.map_or(Lane::Probe, |at| path.messages[at].lane);
        if let Some(message) = at.map(|at| &path.messages[at]) {
            let len = ON_WIRE_LEN - PIECE_LEN.saturating_sub(message.bytes.len());
            let rate_min = if self.strain.is_flooded() { 0.0 } else { limits(message.lane).rate_min };
            if message.lane == Lane::Bulk {
                self.cap.charge(len - HEADERS_LEN, 0.0, now);
            } else {
                self.last_value_at = now;
            }
            self.uplink.charge(len, rate_min, now);
            path.pacer.charge(len, rate_min, now);
            self.last_piece_at = now;
        }
        path.write(
            at,
            is_last,
            Mark { at: now, on_path: path.pacer.total, on_uplink: self.uplink.total },
            out,
        );
        Next::Piece(path.to, lane)
    }

    pub fn handle_ack(&mut self, from: NodeKey, ack: &Ack, now: Seconds) {
        self.turn = None;
        let is_its = |path: &Path| (path.to.key, path.flow) == (from, ack.flow);
        let Some(place) = self.paths.iter().position(is_its) else { return };
        let path = &mut self.paths[place];
        let (before, is_sounding) = (path.pieces_acked, path.only_sounds());
        let lane = if is_sounding { Lane::Requests } else { path.first_lane() };
        let newest = path.handle_ack(ack, &mut self.strain, now);
        self.pieces_acked += path.pieces_acked - before;
        self.bytes_through += ((path.pieces_acked - before) * ON_WIRE_LEN) as f64;
        let Some(sent) = newest else { return };

        let spell = (path.round_trip() / 2.0).clamp(0.005, 0.05);
        let (lag, cut_at) = (path.round_trip() + spell, path.pacer.cut_at.max(self.uplink.cut_at));
        let queue = path.gauge.queue(sent, ack.arrived, now);
        if sent.at > cut_at {
            self.strain.note_delay(queue, now);
        }
        // A value for another peer would share the cut.
        let is_standing =
            lane == Lane::Bulk && now > self.last_value_at + FAR_LAG && self.strain.is_standing(now);
        match path.gauge.judge(sent, queue, cut_at, spell, is_standing, self.strain.is_noisy(RATE_GUESS)) {
            Some(Verdict::Calm(delivery)) => {
                path.calm = Some((now, delivery.on_uplink));
                path.pacer.grow(delivery.on_path, lag, lane, f64::INFINITY);
                self.room.note_calm(delivery.on_uplink, now);
                let ceiling =
                    if lane == Lane::Bulk { self.room.ceiling(now) } else { self.soundings.ceiling(now) };
                // The next message may be for a far peer, whose news will take longer.
                self.uplink.grow(delivery.on_uplink, lag.max(FAR_LAG), lane, ceiling);
                self.findings.note_calm(from, delivery.on_uplink);
            }
            Some(Verdict::Congested(delivery)) => {
                path.calm = None;
                if path.gauge.is_losing() {
                    self.room.note_flood(delivery.on_uplink, now);
                }
                let is_managed = lane == Lane::Bulk && self.strain.is_managed(now);
                let is_own = is_managed || is_standing;
                let is_further_on = self.findings.note_rate(from, delivery.on_uplink)
                    > MUCH_MORE * delivery.on_uplink
                    || self.is_uplink_cleared(delivery, now);
                if is_sounding && is_any_calm(&self.paths, now) {
                    return;
                } else if is_further_on && !is_own && !is_sounding {
                    return self.paths[place].pacer.cut(
                        delivery.on_path,
                        queue,
                        (sent.at, sent.on_path),
                        lane,
                        now,
                    );
                }
                let first = self.uplink.retreat_began_at();
                // Through a short queue, what gets through is only what was sent.
                if first.is_none() && !is_standing {
                    self.findings.note_bottleneck(from, delivery.on_uplink, now);
                }
                // A radio that has stalled delivers faster than the rate, and jitter comes and goes.
                let is_full =
                    delivery.on_uplink <= 1.05 * self.uplink.rate && self.strain.is_beyond_jitter(queue);
                self.uplink.cut(delivery.on_uplink, queue, (sent.at, sent.on_uplink), lane, now);
                self.strain.note_cut();
                if is_own || is_full && lane == Lane::Bulk {
                    let delivered = first.unwrap_or(delivery.on_uplink);
                    let rate = self.room.make(self.uplink.rate, delivered, &self.strain, now);
                    self.uplink.slow_to(rate);
                }
            }
            None => {}
        }
    }

    /// Whether other paths show that a queue is further on: one was calm at a much higher rate, or is calm beside it.
    fn is_uplink_cleared(&self, congested: Delivery, now: Seconds) -> bool {
        self.paths.iter().filter_map(|path| path.calm).any(|(at, rate)| {
            now < at + CALM_RATE_LIFE && rate > MUCH_MORE * congested.on_uplink
                || now < at + CALM_LIFE && 2.0 * congested.on_path < congested.on_uplink
        })
    }

    /// Bytes of messages a second.
    pub fn rate(&self, lane: Lane, now: Seconds) -> u64 {
        let link = if lane == Lane::Bulk { self.uplink.rate } else { self.value_rate(now) };
        let link = link.max(limits(lane).rate_min) / ON_WIRE_LEN as f64;
        let cap = if lane == Lane::Bulk { self.cap.rate / DATAGRAM_LEN_MAX as f64 } else { link };
        (link.min(cap) * PIECE_LEN as f64) as u64
    }

    /// Whether the values' rate is a guess, or less than the line has been found to carry.
    pub fn is_rate_unsure(&self, now: Seconds) -> bool {
        self.findings.confirmed(now).is_none_or(|rate| rate > MUCH_MORE * self.value_rate(now))
    }

    /// The bytes that have yet to leave, for peers that answer.
    pub fn unsent(&self, lane: Lane) -> u64 {
        let messages = self.paths.iter().filter(|path| path.probes == 0).flat_map(|path| &path.messages);
        messages.filter(|it| it.lane == lane).map(|it| (it.pieces_due() * PIECE_LEN) as u64).sum()
    }

    /// The values that peers have yet to acknowledge.
    pub fn outflows(&self, now: Seconds) -> impl Iterator<Item = Outflow> {
        let uplink = self.value_rate(now);
        self.paths.iter().filter(|path| path.first_lane() == Lane::Requests).map(move |path| {
            let own = if path.probes > 0 { 0.0 } else { path.pacer.rate }.max(VALUE_RATE_MIN);
            let is_held_back = path.probes > 0 || MUCH_MORE * own < uplink;
            let values = path.messages.iter().filter(|it| it.lane == Lane::Requests);
            Outflow {
                to: path.to.id(),
                way: if is_held_back { Way::HeldBack(own as u64) } else { Way::Uplink },
                values: values
                    .map(|it| Unsent { len: it.bytes.len(), left: it.pieces_due() * PIECE_LEN })
                    .collect(),
            }
        })
    }
}
