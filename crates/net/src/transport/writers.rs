//! Only a credential says whether its node is read-only. So for a write, a place in the table can't stand in for one.

use std::collections::VecDeque;
use std::sync::Arc;

use ringkeep_core::wire::{Letter, Submit, ToEntry, ToOrderer, ToParcels};
use ringkeep_core::{Message, Packet, Sender};

use super::{Incoming, Shared, State};
use crate::session::{TICKS_A_SECOND, Tick, name_of};
use crate::wire::{Control, PACKET_LEN_MAX};

const LIFE: Tick = 3 * TICKS_A_SECOND;
const HELD_MAX: usize = 512;
const HELD_BYTES_MAX: usize = 2 * PACKET_LEN_MAX;

fn is_write(message: &Message) -> bool {
    let writes = |submit: &Submit| submit.command.is_write();
    match message {
        Message::Orderer(ToOrderer::Submit(submit)) => writes(submit),
        Message::Parcel(ToParcels::Cover { letter, .. }) => {
            matches!(&**letter, Letter::Submit(submit) if writes(submit))
        }
        Message::Entry(ToEntry::Erase { .. }) => true,
        _ => false,
    }
}

fn is_encoded_write(message: &[u8]) -> bool {
    minicbor::decode(message).is_ok_and(|it| is_write(&it))
}

pub fn has_write(packet: &Packet) -> bool {
    packet.messages.iter().any(|message| match message {
        // An orderer takes a go-between's word for the sender, if the go-between may write itself.
        Message::Relay { message, .. } | Message::Relayed { message, .. } => is_encoded_write(message),
        message => is_write(message),
    })
}

pub struct Unchecked {
    pub from: Sender,
    pub packet: Packet,
    pub len: usize,
}

/// Packets that await their senders' credentials.
#[derive(Default)]
pub struct HeldWrites(VecDeque<(Tick, Unchecked)>);

impl HeldWrites {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether it had room.
    fn hold(&mut self, write: Unchecked, now: Tick) -> bool {
        let bytes: usize = self.0.iter().map(|(_, held)| held.len).sum();
        let has_room = self.0.len() < HELD_MAX && bytes + write.len <= HELD_BYTES_MAX;
        self.0.extend(has_room.then_some((now, write)));
        has_room
    }
}

impl State {
    /// Delivers what was held from the peer of that name, if its credential has now been seen.
    pub fn release_writes(&mut self, name: u64, now: Tick) {
        for (since, held) in std::mem::take(&mut self.held_writes.0) {
            let key = &held.from.contact.key;
            match (name_of(key) == name).then(|| self.sessions.is_read_only(key)).flatten() {
                _ if since + LIFE < now => self.meter.counts.dropped += 1,
                Some(is_read_only) => self.deliver(Sender { is_read_only, ..held.from }, held.packet, now),
                None => self.held_writes.0.push_back((since, held)),
            }
        }
    }

    /// A read-only node may pass on only such writes as it can't have made up.
    pub fn drop_forged_writes(&mut self, from: &Sender, packet: &mut Packet, now: Tick) {
        let count = packet.messages.len();
        packet.messages.retain(|message| match message {
            Message::Relayed { from: origin, message } if from.is_read_only && is_encoded_write(message) => {
                self.sessions.is_from_writer(origin, message, now)
            }
            _ => true,
        });
        self.meter.counts.rejected += u64::from(packet.messages.len() < count);
    }

    fn deliver(&mut self, from: Sender, mut packet: Packet, now: Tick) {
        self.drop_forged_writes(&from, &mut packet, now);
        match self.inbox.is_full() {
            true => self.meter.counts.dropped += 1,
            false => self.inbox.push(Incoming::Packet(from, packet)),
        }
    }
}

impl Shared {
    /// The sender can't tell whether its go-between is read-only.
    pub fn endorse_writes(&self, packet: &mut Packet) {
        for message in &mut packet.messages {
            if let Message::Relay { to, message } = message
                && is_encoded_write(message)
            {
                self.state.lock().sessions.endorse(&to.key, message, self.now());
            }
        }
    }

    pub fn check_writer(self: &Arc<Self>, state: &mut State, it: Unchecked, now: Tick) {
        let peer = it.from.contact;
        match state.sessions.is_read_only(&peer.key) {
            Some(is_read_only) => state.deliver(Sender { is_read_only, ..it.from }, it.packet, now),
            None if !has_write(&it.packet) => state.deliver(it.from, it.packet, now),
            None => {
                state.meter.counts.dropped += u64::from(!state.held_writes.hold(it, now));
                state.sessions.require_credential(&peer.key, now);
                self.send_control(state, peer, &Control::ShowCredential);
            }
        }
    }
}
