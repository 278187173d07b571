//! A packet's way from one node to another.

use std::net::SocketAddr;

use ringkeep_core::wire::{Cargo, Envelope, Pass};
use ringkeep_core::{Contact, Kind, Message, Packet, Sender, Time, Transmit, codec};

use super::drive::Happening;
use super::nat::{ENVELOPE_LEN, Wrapping};
use super::replay::Counter;
use super::{World, trace};
use crate::line::Way;
use crate::machine::Input;
use crate::network::serial_of;
use crate::uplink::{DATAGRAM_OVERHEAD, GROUP_LEN, Lane, PAYLOAD_MAX, Shape};
use crate::{Line, Machine, Micros, seconds};

pub(crate) struct Flight {
    /// The machine that sent it last, which may be a relay.
    source: usize,
    sent: Micros,
    from: Sender,
    to: Contact,
    packet: Packet,
    /// Set if its receiver acknowledges it.
    flow: Option<Shape>,
    wrapping: Option<Box<Wrapping>>,
    counter: Option<Counter>,
}

impl Flight {
    pub fn weight(&self) -> u64 {
        // A postmark is part of its packet's head.
        self.packet.messages.iter().filter(|it| !matches!(it, Message::Postmark(_))).count().max(1) as u64
    }

    pub fn shard(&self, shards: u32) -> u32 {
        serial_of(self.leg().1) % shards
    }

    /// The addresses between which it is now.
    fn leg(&self) -> (SocketAddr, SocketAddr) {
        self.wrapping.as_ref().map_or((self.from.contact.addr, self.to.addr), |it| (it.from, it.to))
    }

    fn envelope(&self) -> Option<Envelope> {
        self.wrapping.as_ref()?.envelope
    }

    fn copy(&self, packet: Packet) -> Flight {
        Flight { packet, wrapping: self.wrapping.clone(), ..*self }
    }
}

impl World {
    pub(super) fn transmit(&mut self, source: usize, from: Sender, Transmit { to, packet, bulk }: Transmit) {
        let sent = self.now;
        self.enter_bids(&packet);
        let flight =
            |packet| Flight { source, sent, from, to, packet, flow: None, wrapping: None, counter: None };
        if self.machines[source].uplink.is_some() {
            return self.split(flight(packet), bulk);
        }
        let Some(len_max) = self.settings.datagram_len else { return self.route(flight(packet), 0, bulk) };
        let mut decoded = Vec::new();
        for part in packet.encode(len_max).iter().filter_map(|bytes| Packet::decode(bytes).ok()) {
            let repeats = part.messages.iter().take_while(|it| it.is_head() && decoded.contains(*it)).count();
            decoded.extend(part.messages.iter().skip(repeats).cloned());
            self.route(flight(part), 0, bulk);
        }
        if decoded != packet.messages {
            self.fail("the codec changed a packet", format!("{packet:?} became {decoded:?}"));
        }
    }

    fn split(&mut self, mut flight: Flight, bulk: bool) {
        let len = flight.packet.encoded_len();
        let messages = &mut flight.packet.messages;
        if len > PAYLOAD_MAX && messages.len() > 1 && !bulk {
            let packet =
                Packet { lineage: flight.packet.lineage, messages: messages.split_off(messages.len() / 2) };
            let second = flight.copy(packet);
            self.split(flight, bulk);
            return self.split(second, bulk);
        }
        self.route(flight, len, bulk);
    }

    /// `len` is known only if the sender has an uplink.
    fn route(&mut self, mut flight: Flight, len: usize, bulk: bool) {
        // A large ring puts no node back, and has no memory to spare.
        let process = self.machines[flight.source].process.as_mut().filter(|_| self.shared_ring.is_none());
        flight.counter = process.map(|process| process.counters.draw(flight.to.key, self.now));
        let cargo = match Shape::of(len, bulk).lane {
            Lane::Datagram => Cargo::Short,
            Lane::Value => Cargo::Value,
            Lane::Copy => Cargo::Copy,
        };
        let Some(paths) = self.paths(flight.source, &flight.to, &flight.packet, cargo) else {
            return self.send_leg(flight, len, bulk);
        };
        let mut wrappings = Wrapping::of_each(paths, flight.from.contact.addr, flight.to.addr);
        let last = wrappings.pop().flatten();
        for wrapping in wrappings {
            self.send_leg(Flight { wrapping, ..flight.copy(flight.packet.clone()) }, len, bulk);
        }
        self.send_leg(Flight { wrapping: last, ..flight }, len, bulk);
    }

    /// The pieces of a real flow slow down for the relay's budget. Here it is whole, and waits for the uplink instead.
    fn pass_on(&mut self, m: usize, mut flight: Flight, pass: Pass) {
        let (len, (source, here), now) = (flight.packet.encoded_len(), flight.leg(), Time(self.now));
        let toll = if pass.cargo == Cargo::Short { len + DATAGRAM_OVERHEAD + ENVELOPE_LEN } else { 0 };
        let process = self.machines[m].process.as_mut().filter(|process| process.paused.is_none());
        let Some((to, envelope)) = process.and_then(|it| it.switchboard.forward(source, pass, toll, now))
        else {
            return self.trace_flight(&flight, "NOT PASSED ON ");
        };
        flight.wrapping.iter_mut().for_each(|it| (it.from, it.to, it.envelope) = (here, to, Some(envelope)));
        self.send_leg(
            Flight { source: m, sent: self.now, flow: None, ..flight },
            len,
            pass.cargo == Cargo::Copy,
        );
    }

    /// What doesn't fit three datagrams goes as a flow, where a loss costs a round trip at most.
    fn send_leg(&mut self, mut flight: Flight, len: usize, bulk: bool) {
        let (Machine { uplink, nat, .. }, (from, to)) = (&mut self.machines[flight.source], flight.leg());
        nat.iter_mut().for_each(|nat| nat.note_sent(to, self.now));
        let Some(uplink) = uplink else { return self.launch(flight) };
        let mut shape = Shape::of(len, bulk);
        shape.bytes += flight.envelope().map_or(0, |_| ENVELOPE_LEN * shape.datagrams);
        let news = flight.packet.messages.iter().filter(|message| message.kind() == Kind::News);
        uplink.news_bytes += (news.map(codec::encoded_len).sum::<usize>() * shape.bytes / len) as u64;
        let Some(left) =
            uplink.send(self.now, &Contact { addr: to, ..flight.to }, shape, self.settings.copy_rate)
        else {
            return self.trace_flight(&flight, "OVERFLOW ");
        };
        flight.sent = left;
        let mut losses = |count: usize| (0..count).filter(|_| self.rng.f32() < self.noise.loss).count();
        let needs_repair = match shape.lane {
            Lane::Datagram if losses(shape.datagrams - 1) > 0 => return self.trace_flight(&flight, "LOST "),
            Lane::Datagram => return self.launch(flight),
            Lane::Value => (0..shape.datagrams.div_ceil(GROUP_LEN + 1))
                .any(|_| losses(shape.datagrams.min(GROUP_LEN + 1)) > 1),
            Lane::Copy => losses(shape.datagrams) > 0,
        };
        if needs_repair {
            flight.sent += 2 * self.settings.one_way(&mut self.rng, from, to);
        }
        self.schedule(Flight { flow: Some(shape), ..flight });
    }

    fn launch(&mut self, flight: Flight) {
        match self.noise.copies(&mut self.rng) {
            0 => return self.trace_flight(&flight, "LOST "),
            1 => {}
            _ => self.schedule(flight.copy(flight.packet.clone())),
        }
        self.schedule(flight);
    }

    fn schedule(&mut self, flight: Flight) {
        self.totals.packets += 1;
        let (from, to) = flight.leg();
        let is_cut_off = self.census.is_some() && self.is_cut_off(from);
        self.census.iter_mut().for_each(|sides| sides[usize::from(is_cut_off)].count(&flight.packet));
        let Some(left) = self.pass_line(flight.source, Way::Out, flight.sent, &flight) else { return };
        let one_way = self.settings.one_way(&mut self.rng, from, to);
        let at = left + one_way + self.noise.hold(&mut self.rng, one_way);
        if flight.shard(self.shards) == self.shard {
            self.expect(at, flight);
        } else {
            self.outbound.push((at, flight));
        }
    }

    pub fn set_line(&mut self, m: usize, line: Line) {
        trace!(self, "{:?} LINE {line:?}", self.machines[m].id());
        self.machines[m].line = line;
    }

    pub fn set_uplink(&mut self, m: usize, mbit_s: f64) {
        trace!(self, "{:?} UPLINK {mbit_s} Mbit/s", self.machines[m].id());
        self.machines[m].uplink.get_or_insert_default().mbit_s = mbit_s;
    }

    /// Through a machine's uplink, if it has been given one.
    pub fn bytes_sent(&self, m: usize) -> u64 {
        self.machines[m].uplink.as_ref().map_or(0, |uplink| uplink.bytes)
    }

    fn pass_line(&mut self, m: usize, way: Way, at: Micros, flight: &Flight) -> Option<Micros> {
        let Machine { line, line_free_at, .. } = &mut self.machines[m];
        let len = || flight.packet.encoded_len() + DATAGRAM_OVERHEAD;
        let through = line.carry((way, line_free_at), at, len, &mut self.rng);
        if through.is_none() {
            self.trace_flight(flight, "LOST ");
        }
        through
    }

    pub(crate) fn expect(&mut self, at: Micros, flight: Flight) {
        self.queue.push(at, Happening::Arrival(flight));
    }

    pub(super) fn arrive(&mut self, flight: Flight) {
        let ((from, to), is_for_relay) = (flight.leg(), matches!(flight.envelope(), Some(Envelope::Pass(_))));
        // Another node at that address could not open the packet.
        let listens = |it: &Machine| it.is_running() && (is_for_relay || it.contact.key == flight.to.key);
        let Some(m) = self.addresses.get(&to).copied().filter(|&m| listens(&self.machines[m])) else {
            return self.trace_flight(&flight, "NOBODY ");
        };
        if self.machines[m].nat.as_ref().is_some_and(|nat| !nat.lets_in(from, self.now)) {
            return self.trace_flight(&flight, "FILTERED ");
        }
        if self.noise.deafens(from, to)
            || self.is_cut_off(from) != self.is_cut_off(to)
            || self.cuts.iter().any(|cut| cut.blocks(flight.source, m))
        {
            return self.trace_flight(&flight, "CUT ");
        }
        match self.pass_line(m, Way::In, self.now, &flight) {
            Some(at) if at > self.now => self.queue.push(at, Happening::Through(m, flight)),
            Some(_) => self.receive(m, flight),
            None => {}
        }
    }

    pub(super) fn receive(&mut self, m: usize, mut flight: Flight) {
        let source = flight.leg().0;
        self.machines[m].uplink.iter_mut().for_each(|uplink| uplink.meet(source));
        let passed = match flight.envelope() {
            Some(Envelope::Pass(pass)) => return self.pass_on(m, flight, pass),
            Some(Envelope::Passed(passed)) => Some(passed),
            None => None,
        };
        if flight.wrapping.as_ref().is_some_and(|wrapping| wrapping.is_repeat()) {
            return;
        }
        let Machine { uplink, process, .. } = &mut self.machines[m];
        if let Some((process, counter)) = process.as_mut().zip(flight.counter)
            && !process.counters.admits(flight.from.boot, counter)
        {
            return self.trace_flight(&flight, "REPLAY ");
        }
        uplink.iter_mut().zip(flight.flow).for_each(|(uplink, shape)| uplink.acknowledge(shape));
        if let Some(process) = process.as_mut().filter(|it| passed.is_some() || !it.switchboard.is_idle()) {
            let passed = passed.as_ref().map(|passed| (source, passed));
            process.switchboard.note_heard(&flight.from.contact, passed, Time(self.now));
        }
        if self.pass_snares(m, flight.from, &mut flight.packet) {
            self.trace_flight(&flight, "");
            self.give(m, Input::Packet(flight.from, flight.packet));
        }
    }

    fn trace_flight(&self, flight: &Flight, fate: &str) {
        let is_chosen =
            |prefix| [flight.from.id(), flight.to.id()].iter().any(|id| (id.0 >> 96) as u32 == prefix);
        if self.now >= self.trace_from && self.trace_only.is_none_or(is_chosen) {
            let (from, to, sent) = (flight.from.id(), flight.to.id(), seconds(flight.sent));
            let via = flight.envelope().map_or(String::new(), |_| format!("on {:?} ", flight.leg()));
            for message in &flight.packet.messages {
                trace!(self, "{from:?} > {to:?} (sent {sent:.4}) {via}{fate}{}", describe(message));
            }
        }
    }
}

/// What a relay carries.
pub(super) fn unwrap_relayed(message: &Message) -> Option<Message> {
    let (Message::Relay { message, .. } | Message::Relayed { message, .. }) = message else { return None };
    Message::relayed_in(message).last()
}

pub(super) fn describe(message: &Message) -> String {
    match (message, unwrap_relayed(message)) {
        (Message::Relay { to, .. }, Some(inner)) => format!("Relay to {:?} {inner:?}", to.id()),
        (Message::Relayed { from, .. }, Some(inner)) => format!("Relayed from {:?} {inner:?}", from.id()),
        _ => format!("{message:?}"),
    }
}
