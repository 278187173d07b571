//! A packet's way from one node to another.

use ringkeep_core::{Contact, Kind, Lineage, Message, Packet, Sender, Transmit, codec};

use super::drive::Happening;
use super::{World, trace};
use crate::line::Way;
use crate::machine::Input;
use crate::network::serial_of;
use crate::uplink::{DATAGRAM_OVERHEAD, GROUP_LEN, Lane, PAYLOAD_MAX, Shape};
use crate::{Line, Machine, Micros, seconds};

pub(crate) struct Flight {
    source: usize,
    sent: Micros,
    from: Sender,
    to: Contact,
    packet: Packet,
    /// Set if its receiver acknowledges it.
    flow: Option<Shape>,
}

impl Flight {
    pub fn weight(&self) -> u64 {
        self.packet.messages.len().max(1) as u64
    }

    pub fn shard(&self, shards: u32) -> u32 {
        serial_of(self.to.addr) % shards
    }
}

impl World {
    pub(super) fn transmit(&mut self, source: usize, from: Sender, Transmit { to, packet, bulk }: Transmit) {
        let sent = self.now;
        let flight = |packet| Flight { source, sent, from, to, packet, flow: None };
        if self.machines[source].uplink.is_some() {
            return self.send_metered(flight(packet), bulk);
        }
        let Some(len_max) = self.settings.datagram_len else { return self.launch(flight(packet)) };
        let mut decoded = Vec::new();
        for part in packet.encode(len_max).iter().filter_map(|bytes| Packet::decode(bytes).ok()) {
            decoded.extend(part.messages.iter().cloned());
            self.launch(flight(part));
        }
        if decoded != packet.messages {
            self.fail("the codec changed a packet", format!("{packet:?} became {decoded:?}"));
        }
    }

    /// What doesn't fit three datagrams goes as a flow, where a loss costs a round trip at most.
    fn send_metered(&mut self, mut flight: Flight, bulk: bool) {
        let len = flight.packet.encoded_len();
        let messages = &mut flight.packet.messages;
        if len > PAYLOAD_MAX && messages.len() > 1 && !bulk {
            let packet =
                Packet { lineage: flight.packet.lineage, messages: messages.split_off(messages.len() / 2) };
            let second = Flight { packet, ..flight };
            self.send_metered(flight, bulk);
            return self.send_metered(second, bulk);
        }
        let (shape, uplink) = (Shape::of(len, bulk), self.machines[flight.source].uplink.as_mut());
        let Some(uplink) = uplink else { return };
        let news = flight.packet.messages.iter().filter(|message| message.kind() == Kind::News);
        uplink.news_bytes += (news.map(codec::encoded_len).sum::<usize>() * shape.bytes / len) as u64;
        let Some(left) = uplink.send(self.now, &flight.to, shape, self.settings.copy_rate) else {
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
            flight.sent += 2 * self.settings.one_way(&mut self.rng, flight.from.contact.addr, flight.to.addr);
        }
        self.schedule(Flight { flow: Some(shape), ..flight });
    }

    fn launch(&mut self, flight: Flight) {
        match self.noise.copies(&mut self.rng) {
            0 => return self.trace_flight(&flight, "LOST "),
            1 => {}
            _ => self.schedule(Flight { packet: flight.packet.clone(), ..flight }),
        }
        self.schedule(flight);
    }

    fn schedule(&mut self, flight: Flight) {
        self.totals.packets += 1;
        let is_cut_off = self.census.is_some() && self.is_cut_off(flight.from.contact.addr);
        self.census.iter_mut().for_each(|sides| sides[usize::from(is_cut_off)].count(&flight.packet));
        let Some(left) = self.pass_line(flight.source, Way::Out, flight.sent, &flight) else { return };
        let one_way = self.settings.one_way(&mut self.rng, flight.from.contact.addr, flight.to.addr);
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
        // Another node at that address could not open the packet.
        let listens = |&m: &usize| self.machines[m].is_running() && self.machines[m].contact == flight.to;
        let Some(m) = self.addresses.get(&flight.to.addr).copied().filter(listens) else {
            return self.trace_flight(&flight, "NOBODY ");
        };
        let from = flight.from.contact.addr;
        if self.noise.deafens(from, flight.to.addr)
            || self.is_cut_off(from) != self.is_cut_off(flight.to.addr)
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
        if let Some(uplink) = &mut self.machines[m].uplink {
            uplink.meet(flight.from.contact.addr);
            flight.flow.into_iter().for_each(|shape| uplink.acknowledge(shape));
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
            for message in &flight.packet.messages {
                trace!(self, "{from:?} > {to:?} (sent {sent:.4}) {fate}{}", describe(message));
            }
        }
    }
}

/// What a relay carries.
pub(super) fn unwrap_relayed(message: &Message) -> Option<Message> {
    let (Message::Relay { message, .. } | Message::Relayed { message, .. }) = message else { return None };
    Packet::decode(&[&codec::encode(&None::<Lineage>), &message[..]].concat()).ok()?.messages.pop()
}

pub(super) fn describe(message: &Message) -> String {
    match (message, unwrap_relayed(message)) {
        (Message::Relay { to, .. }, Some(inner)) => format!("Relay to {:?} {inner:?}", to.id()),
        (Message::Relayed { from, .. }, Some(inner)) => format!("Relayed from {:?} {inner:?}", from.id()),
        _ => format!("{message:?}"),
    }
}
