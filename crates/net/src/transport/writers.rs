//! Only a credential says whether its node is read-only. So for a write, a place in the table can't stand in for one.
//! Nor can a go-between's word stand in for that of a message's sender.

use std::collections::VecDeque;
use std::sync::Arc;

use ringkeep_core::wire::{Letter, Submit, ToEntry, ToOrderer, ToParcels};
use ringkeep_core::{Message, Packet, Release, Sender};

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

/// Whether it must go by way of [`Shared::check_writer`].
pub fn needs_check(packet: &Packet) -> bool {
    packet.messages.iter().any(|message| matches!(message, Message::Relayed { .. })) || has_write(packet)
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

    /// A node may pass on only what it can't have made up. Releases before 0.5.1 endorse nothing but writes.
    pub fn drop_forgeries(&mut self, from: &Sender, packet: &mut Packet, now: Tick) {
        let count = packet.messages.len();
        let all_endorse = self.sessions.membership.identity().oldest_fellow() >= Release::SWITCH_0_5_1;
        packet.messages.retain(|message| match message {
            Message::Relayed { from: origin, message } if from.is_read_only && is_encoded_write(message) => {
                self.sessions.is_from_writer(origin, message, now)
            }
            Message::Relayed { from: origin, message } if all_endorse => {
                self.sessions.is_from(origin, message, now)
            }
            _ => true,
        });
        self.meter.counts.rejected += u64::from(packet.messages.len() < count);
    }

    fn deliver(&mut self, from: Sender, mut packet: Packet, now: Tick) {
        self.drop_forgeries(&from, &mut packet, now);
        match self.inbox.is_full() {
            true => self.meter.counts.dropped += 1,
            false => self.inbox.push(Incoming::Packet(from, packet)),
        }
    }
}

impl Shared {
    /// The sender can't tell whether its go-between is read-only, or its receiver past the switch.
    pub fn endorse_relayed(&self, packet: &mut Packet) {
        for message in &mut packet.messages {
            if let Message::Relay { to, message } = message
                && let Ok(inner) = minicbor::decode(message)
            {
                self.state.lock().sessions.endorse(&to.key, message, is_write(&inner), self.now());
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
