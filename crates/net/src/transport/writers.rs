//! Only a credential says whether its node is read-only. So for a write, a place in the table can't stand in for one.

use std::collections::VecDeque;
use std::sync::Arc;

use ringkeep_core::wire::{Command, Letter, Submit, ToOwner, ToParcels};
use ringkeep_core::{Message, Packet, Sender};

use super::{Incoming, Shared, State};
use crate::session::{TICKS_A_SECOND, Tick, name_of};
use crate::wire::{Control, PACKET_LEN_MAX};

const LIFE: Tick = 3 * TICKS_A_SECOND;
const HELD_MAX: usize = 512;
const HELD_BYTES_MAX: usize = 2 * PACKET_LEN_MAX;

pub fn has_write(packet: &Packet) -> bool {
    let is_write = |submit: &Submit| matches!(submit.command, Command::Write(_));
    let asks_for_write = |message: &Message| match message {
        Message::Owner(ToOwner::Submit(submit)) => is_write(submit),
        Message::Parcel(ToParcels::Cover { letter, .. }) => {
            matches!(&**letter, Letter::Submit(submit) if is_write(submit))
        }
        _ => false,
    };
    packet.messages.iter().any(|message| match message {
        // The owner will take the go-between's word for the sender.
        Message::Relay { message, .. } => minicbor::decode(message).is_ok_and(|it| asks_for_write(&it)),
        message => asks_for_write(message),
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
                Some(is_read_only) => self.deliver(Sender { is_read_only, ..held.from }, held.packet),
                None => self.held_writes.0.push_back((since, held)),
            }
        }
    }

    fn deliver(&mut self, from: Sender, packet: Packet) {
        match self.inbox.is_full() {
            true => self.meter.counts.dropped += 1,
            false => self.inbox.push(Incoming::Packet(from, packet)),
        }
    }
}

impl Shared {
    pub fn check_writer(self: &Arc<Self>, state: &mut State, it: Unchecked, now: Tick) {
        let peer = it.from.contact;
        match state.sessions.is_read_only(&peer.key) {
            Some(is_read_only) => state.deliver(Sender { is_read_only, ..it.from }, it.packet),
            None if !has_write(&it.packet) => state.deliver(it.from, it.packet),
            None => {
                state.meter.counts.dropped += u64::from(!state.held_writes.hold(it, now));
                state.sessions.require_credential(&peer.key, now);
                self.send_control(state, peer, &Control::ShowCredential);
            }
        }
    }
}
