//! The messages for one peer, and their pieces in flight.

use std::collections::VecDeque;

use ringkeep_core::Contact;

use super::Seconds;
use super::gauge::{Gauge, Mark};
use super::layout::{Ack, Header};
use super::message::Message;
use super::pacer::Pacer;
use super::strain::Strain;
use crate::wire::Lane;

/// Until the first acknowledgement.
const ROUND_TRIP_GUESS: Seconds = 0.3;
/// Within it, to send a piece again is cheaper than parity.
const NEAR: Seconds = 0.01;
const REORDERING_MIN: Seconds = 0.008;
/// Bonded lines and radios deliver some packets this late. Such a piece may be sent again, but is no sign of congestion.
const REORDERING_USUAL: Seconds = 0.06;
const REORDERING_MAX: Seconds = 0.25;
const PROBE_INTERVAL_MAX: Seconds = 1.0;

struct Flight {
    serial: u32,
    /// A message's number and a piece's index. A probe has none.
    piece: Option<(u16, usize)>,
    sent: Mark,
}

pub struct Path {
    pub to: Contact,
    pub flow: u32,
    /// In the order in which they came.
    pub messages: Vec<Message>,
    pub pacer: Pacer,
    pub gauge: Gauge,
    /// When its gauge last found it calm, and the uplink's rate then, unless it has been congested since.
    pub calm: Option<(Seconds, f64)>,
    pub pieces_acked: usize,
    /// Since when an answer has been owed, or else when the last one came.
    pub waiting_since: Seconds,
    /// Unanswered ones.
    pub probes: i32,
    /// Whether it gets [soundings](super::soundings) while the uplink is busy.
    pub is_sounded: bool,
    round_trip: Option<Seconds>,
    last_round_trip: Seconds,
    flights: VecDeque<Flight>,
    /// Those that have been sent again and may yet arrive, and whether each has been counted as lost.
    overdue: VecDeque<(Flight, bool)>,
    /// How late a piece has arrived.
    reordering: Seconds,
    newest_acked: u32,
    serial: u32,
    numbers: u16,
}

/// Lower goes first: values before copies, short values before much longer ones, and then the oldest.
pub type Rank = (bool, u32, u64);

fn rank(message: &Message) -> Rank {
    let is_copy = message.lane == Lane::Bulk;
    (is_copy, if is_copy { 0 } else { message.bytes.len().ilog2() }, message.since.to_bits())
}

impl Path {
    pub fn new(to: Contact, flow: u32, now: Seconds) -> Path {
        Path {
            to,
            flow,
            messages: Vec::new(),
            pacer: Pacer::new(f64::INFINITY),
            gauge: Gauge::default(),
            calm: None,
            pieces_acked: 0,
            waiting_since: now,
            probes: 0,
            is_sounded: false,
            round_trip: None,
            last_round_trip: 0.0,
            flights: VecDeque::new(),
            overdue: VecDeque::new(),
            reordering: REORDERING_MIN,
            newest_acked: 0,
            serial: 0,
            numbers: 0,
        }
    }

    pub fn push(&mut self, lane: Lane, kind: u8, bytes: Vec<u8>, now: Seconds) {
        self.numbers = self.numbers.wrapping_add(1);
        self.messages.push(Message::new(self.numbers, lane, kind, bytes, now, self.round_trip() > NEAR));
    }

    pub fn round_trip(&self) -> Seconds {
        self.round_trip.unwrap_or(ROUND_TRIP_GUESS)
    }

    /// That of values, if any is on its way.
    pub fn first_lane(&self) -> Lane {
        if self.messages.iter().any(|message| message.lane == Lane::Requests) {
            Lane::Requests
        } else {
            Lane::Bulk
        }
    }

    pub fn in_flight(&self) -> usize {
        self.flights.len()
    }

    /// Whether it has so many messages, or has sent so much, that its numbers could run out.
    pub fn is_worn(&self) -> bool {
        self.serial > u32::MAX / 2
            || self
                .messages
                .first()
                .is_some_and(|oldest| self.numbers.wrapping_sub(oldest.number) > u16::MAX / 2)
    }

    /// The place of the message whose turn it is.
    pub fn next_message(&self) -> Option<(usize, Rank)> {
        let open = self.messages.iter().enumerate().filter(|(_, message)| message.pieces_due() > 0);
        open.map(|(at, message)| (at, rank(message))).min_by_key(|(_, rank)| *rank)
    }

    /// Whether all that it carries are soundings.
    pub fn only_sounds(&self) -> bool {
        self.is_sounded && self.messages.is_empty()
    }

    /// A probe that doesn't put the peer in doubt.
    pub fn write_sounding(&mut self, sent: Mark, out: &mut Vec<u8>) {
        self.write(None, true, sent, out);
        self.probes -= 1;
    }

    /// Writes the next piece of a message, or a probe.
    pub fn write(&mut self, at: Option<usize>, fills_window: bool, sent: Mark, out: &mut Vec<u8>) {
        if self.flights.is_empty() {
            self.waiting_since = sent.at;
        }
        self.serial += 1;
        let header = Header { flow: self.flow, serial: self.serial, wants_ack: true, ..Header::default() };
        let next = at.map(|at| &mut self.messages[at]).and_then(|it| Some((it.pop_due()?, &*it)));
        if let Some((index, message)) = next {
            let wants_ack = fills_window || message.pieces_due() == 0;
            let (shape, kind) = (message.shape(), message.kind);
            Header { message: message.number, shape, index, kind, wants_ack, ..header }.write(out);
            message.write_piece(index, out);
        } else {
            self.probes += 1;
            header.write(out);
        }
        let piece = next.map(|(index, message)| (message.number, index));
        self.flights.push_back(Flight { serial: self.serial, piece, sent });
    }

    /// Returns when the newest piece was sent, if this is the first word of it.
    pub fn handle_ack(&mut self, ack: &Ack, strain: &mut Strain, now: Seconds) -> Option<Mark> {
        (self.waiting_since, self.probes) = (now, 0);
        let is_news = ack.newest > self.newest_acked;
        self.newest_acked = self.newest_acked.max(ack.newest);
        let (mut at, mut newest) = (0, None);
        while let Some(flight) = self.flights.get(at).filter(|flight| flight.serial <= ack.newest) {
            if ack.has(flight.serial) != Some(true) {
                at += 1;
                continue;
            }
            if flight.serial == ack.newest && is_news {
                let sample = now - flight.sent.at;
                self.round_trip = Some(self.round_trip.map_or(sample, |mean| (3.0 * mean + sample) / 4.0));
                (newest, self.last_round_trip) = (Some(flight.sent), sample);
            }
            self.flights.remove(at).into_iter().for_each(|flight| self.land(flight, strain, now));
        }
        while let Some(at) = self.overdue.iter().position(|(it, _)| ack.has(it.serial) == Some(true))
            && let Some((flight, _)) = self.overdue.remove(at)
        {
            let lateness = now - flight.sent.at - self.round_trip();
            self.reordering = self.reordering.max(1.25 * lateness).min(REORDERING_MAX);
            self.land(flight, strain, now);
        }
        self.messages.retain(|message| !message.has_arrived());
        newest
    }

    fn message(&mut self, number: u16) -> Option<&mut Message> {
        self.messages.iter_mut().find(|message| message.number == number)
    }

    fn land(&mut self, flight: Flight, strain: &mut Strain, now: Seconds) {
        let Some((number, index)) = flight.piece else { return };
        self.gauge.note_fate(flight.sent.at, false);
        strain.note_fate(false, now);
        self.pieces_acked += 1;
        self.message(number).into_iter().for_each(|message| message.note_acked(index));
    }

    fn longer_round_trip(&self) -> Seconds {
        self.round_trip().max(self.last_round_trip)
    }

    /// When the oldest piece is to be sent again, given that a later one has arrived.
    pub fn loss_due(&self) -> Option<Seconds> {
        let oldest = self.flights.front().filter(|oldest| oldest.serial < self.newest_acked)?;
        let round_trip = self.longer_round_trip();
        Some(oldest.sent.at + round_trip + self.reordering.max(round_trip / 8.0))
    }

    pub fn write_off_losses(&mut self, strain: &mut Strain, now: Seconds) {
        while self.loss_due().is_some_and(|due| due <= now)
            && let Some(flight) = self.flights.pop_front()
        {
            if let Some((number, index)) = flight.piece {
                self.message(number).into_iter().for_each(|message| message.note_lost(index));
                self.overdue.push_back((flight, false));
            }
        }
        let expected_by = now - self.longer_round_trip();
        let lost_by = expected_by - self.reordering.max(REORDERING_USUAL);
        for (flight, is_counted) in
            self.overdue.iter_mut().take_while(|(flight, _)| flight.sent.at <= lost_by)
        {
            if !std::mem::replace(is_counted, true) {
                self.gauge.note_fate(flight.sent.at, true);
                strain.note_fate(true, now);
            }
        }
        while self
            .overdue
            .pop_front_if(|(flight, _)| flight.sent.at <= expected_by - REORDERING_MAX)
            .is_some()
        {}
        if self.messages.is_empty() && !self.is_sounded {
            self.flights.clear();
        }
    }

    /// When to ask what has become of the last pieces.
    pub fn probe_due(&self) -> Option<Seconds> {
        let patience = (1.25 * self.round_trip() + 0.03) * 2f64.powi(self.probes.min(8));
        let last = self.flights.back()?.sent.at.max(self.waiting_since);
        Some(last + patience.min(PROBE_INTERVAL_MAX.max(self.round_trip())))
    }
}
