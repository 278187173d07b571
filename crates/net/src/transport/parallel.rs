//! Sending and reading on several threads. Only sealing and opening need the lock: system calls and codecs do without.

use std::time::Duration;

use ringkeep_core::wire::Cargo;
use ringkeep_core::{Contact, Packet, Sender, Transmit};
use rustix::event::{PollFd, PollFlags, poll};

use super::Transport;
use super::datagrams::Frame;
use super::udp::Batch;
use crate::session::{DATAGRAM_LEN_MAX, ROOM_MAX};
use crate::wire::{canonical, frame};

/// So that no thread waits long for the lock.
const SEALED_A_TURN: usize = 16;
const READ_BATCHES_MAX: usize = 32;
const READ_LEN_MAX: usize = 256 << 10;

/// One thread's way to the socket.
pub struct Reader {
    transport: Transport,
    batch: Batch,
}

impl Transport {
    pub fn reader(&self) -> Reader {
        Reader { transport: self.clone(), batch: Batch::default() }
    }

    /// As [`Transport::send`] for each.
    pub fn send_all(&self, mut transmits: Vec<Transmit>) {
        let shared = &self.shared;
        let is_loopback_local = shared.is_on_this_machine((std::net::Ipv4Addr::LOCALHOST, 0).into());
        let local_room = ROOM_MAX + shared.sockets.loopback_datagram_len_max - DATAGRAM_LEN_MAX;
        let encode = |transmit: &mut Transmit| {
            self.name_invitations(&mut transmit.packet);
            let is_local = is_loopback_local && transmit.to.addr.ip().is_loopback();
            (!transmit.bulk).then(|| transmit.packet.encode(if is_local { local_room } else { ROOM_MAX }))
        };
        for transmits in transmits.chunks_mut(SEALED_A_TURN) {
            let encoded: Vec<_> = transmits.iter_mut().map(encode).collect();
            let mut state = shared.state.lock();
            state.run.put_off = Some(Vec::with_capacity(SEALED_A_TURN));
            for (transmit, payloads) in transmits.iter().zip(&encoded) {
                let to = Contact { addr: canonical(transmit.to.addr), ..transmit.to };
                let Some(prepared) = shared.prepare(&mut state, to, Cargo::Short) else { continue };
                match payloads.as_ref().filter(|it| it.iter().all(|payload| payload.len() <= prepared.room)) {
                    Some(payloads) => payloads
                        .iter()
                        .for_each(|it| shared.send_short(&mut state, &prepared, frame::PACKET, it)),
                    None => shared.send(&mut state, transmit),
                }
            }
            let (me, datagrams) = (state.sessions.me.addr, state.run.put_off.take());
            drop(state);
            for (route, datagram) in datagrams.into_iter().flatten() {
                if shared.passes(me, route, &datagram)
                    && let failure @ Err(_) = shared.sockets.udp.send(route, &datagram, datagram.len())
                {
                    shared.state.lock().meter.count_failure(failure);
                }
            }
        }
    }
}

impl Reader {
    pub fn wait(&self, patience: Duration) {
        let socket = PollFd::from_borrowed_fd(self.transport.socket(), PollFlags::IN);
        _ = poll(&mut [socket], patience.try_into().ok().as_ref());
    }

    /// Some of the packets in the socket, and whether it has more. All else goes to [`Transport::take_or_wake`].
    pub fn read(&mut self) -> (Vec<(Sender, Packet)>, bool) {
        let (shared, mut frames, mut has_more) = (&self.transport.shared, Vec::new(), false);
        // Datagrams are opened in their order, or flows would take some for lost.
        let turn = shared.reading.lock();
        for _ in 0..READ_BATCHES_MAX {
            has_more = shared.sockets.udp.read(&mut self.batch).is_ok() && self.batch.is_full();
            let state = &mut *shared.state.lock();
            state.inbox.undecoded = Some(frames);
            shared.open_batch(state, &mut self.batch);
            frames = state.inbox.undecoded.take().unwrap_or_default();
            if !has_more || frames.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > READ_LEN_MAX {
                break;
            }
        }
        drop(turn);
        let decode = |(from, bytes): (Sender, Vec<u8>)| match Frame::decode(frame::PACKET, &bytes)? {
            Frame::Packet(packet) => Some((from, packet)),
            Frame::Control(_) => None,
        };
        (frames.into_iter().filter_map(decode).collect(), has_more)
    }
}
