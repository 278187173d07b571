//! Sending and reading on several threads. Only numbering and opening need the lock: system calls, codecs and
//! encryption do without.

use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use ringkeep_core::{Contact, Packet, Sender, Transmit};
use rustix::event::{PollFd, PollFlags, poll};

use super::Transport;
use super::datagrams::Frame;
use super::sockets::GATEWAY_RECEIVE_BUFFER_LEN;
use super::udp::Batch;
use super::writers::{Unchecked, has_write};
use crate::emulation::Emulator;
use crate::session::{DATAGRAM_LEN_MAX, ROOM_MAX, name_of, sender_of};
use crate::wire::{canonical, frame};

/// So that no thread waits long for the lock.
const SEALED_A_TURN: usize = 64;
const BATCHES_A_TURN: usize = 16;
const READ_TURNS_MAX: usize = 2;
const READ_LEN_MAX: usize = 256 << 10;
const LOCK_TRIES: usize = 50;
const LOCK_TRY_GAP: Duration = Duration::from_micros(50);

/// Stays out of the lock's queue. A thread in it may be handed the lock while asleep, and a virtual core is slow to wake.
fn lock_unfairly<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    for _ in 0..LOCK_TRIES {
        match mutex.try_lock() {
            Some(guard) => return guard,
            None => std::thread::sleep(LOCK_TRY_GAP),
        }
    }
    mutex.lock()
}

/// One thread's way to the socket.
pub struct Reader {
    transport: Transport,
    batches: [Batch; BATCHES_A_TURN],
}

impl Transport {
    pub fn reader(&self) -> Reader {
        Reader { transport: self.clone(), batches: Default::default() }
    }

    /// What a busy gateway's socket should be able to hold, if the system has granted it much less.
    pub fn missing_receive_buffer_len(&self) -> Option<usize> {
        let granted = socket2::SockRef::from(&self.shared.sockets.udp.socket).recv_buffer_size().ok()?;
        (granted < GATEWAY_RECEIVE_BUFFER_LEN).then_some(GATEWAY_RECEIVE_BUFFER_LEN)
    }

    /// As [`Transport::send`] for each.
    pub fn send_all(&self, mut transmits: Vec<Transmit>) {
        let shared = &self.shared;
        let is_loopback_local = shared.is_on_this_machine((std::net::Ipv4Addr::LOCALHOST, 0).into());
        let local_room = ROOM_MAX + shared.sockets.loopback_datagram_len_max - DATAGRAM_LEN_MAX;
        let encode = |transmit: &mut Transmit| {
            self.add_credentials(&mut transmit.packet);
            let is_local = is_loopback_local && transmit.to.addr.ip().is_loopback();
            (!transmit.bulk).then(|| transmit.packet.encode(if is_local { local_room } else { ROOM_MAX }))
        };
        for transmits in transmits.chunks_mut(SEALED_A_TURN) {
            let encoded: Vec<_> = transmits.iter_mut().map(encode).collect();
            let (mut drafts, mut state, now) =
                (Vec::with_capacity(SEALED_A_TURN), lock_unfairly(&shared.state), shared.now());
            state.sessions.warm(transmits.iter().map(|it| name_of(&it.to.key)));
            state.meter.warm(transmits.iter().map(|it| it.to.addr));
            state.run.put_off = Some(Vec::new());
            for (transmit, payloads) in transmits.iter().zip(&encoded) {
                let to = Contact { addr: canonical(transmit.to.addr), ..transmit.to };
                let Some(payloads) = payloads else {
                    shared.send(&mut state, transmit);
                    continue;
                };
                // The rest must not overtake one that has gone the slow way.
                let earlier = drafts.len();
                drafts.extend(payloads.iter().map_while(|it| shared.draft(&mut state, to, it, now)));
                match drafts.len() - earlier {
                    0 => shared.send(&mut state, transmit),
                    drafted => payloads[drafted..]
                        .iter()
                        .for_each(|it| shared.send_frame(&mut state, to, frame::PACKET, it.clone())),
                }
            }
            let (me, others) = (state.sessions.me.addr, state.run.put_off.take().unwrap_or_default());
            drop(state);
            let mut sack = shared.emulator.as_ref().map(Emulator::sack);
            for (route, datagram) in
                drafts.into_iter().map(|(route, draft)| (route, draft.seal())).chain(others)
            {
                if sack.as_mut().is_none_or(|sack| sack.passes(me, route.to, &datagram))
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
        for _ in 0..READ_TURNS_MAX {
            let (turn, mut filled, mut len) = (lock_unfairly(&shared.reading), 0, 0);
            for batch in &mut self.batches {
                has_more = shared.sockets.udp.read(batch).is_ok() && batch.is_full();
                filled += 1;
                len += batch.datagrams().map(|it| it.bytes.len()).sum::<usize>();
                if !has_more || len > READ_LEN_MAX {
                    break;
                }
            }
            let datagrams = self.batches[..filled].iter_mut().flat_map(Batch::datagrams);
            let unlabelled = datagrams.map(|it| shared.unlabel(it.source, it.bytes));
            let senders =
                Vec::from_iter(unlabelled.filter_map(|(source, bytes)| Some((sender_of(bytes)?, source))));
            // Datagrams are opened in their order, or flows would take some for lost.
            let state = &mut *lock_unfairly(&shared.state);
            drop(turn);
            state.sessions.warm(senders.iter().map(|(name, _)| *name));
            state.meter.warm(senders.iter().map(|(_, source)| *source));
            state.inbox.undecoded = Some(frames);
            self.batches[..filled].iter_mut().for_each(|batch| shared.open_batch(state, batch));
            frames = state.inbox.undecoded.take().unwrap_or_default();
            if !has_more || frames.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > READ_LEN_MAX {
                break;
            }
        }
        let decode = |(from, bytes): (Sender, Vec<u8>)| match Frame::decode(frame::PACKET, &bytes)? {
            // A gateway owns nothing, but may be asked to pass a write on.
            Frame::Packet(packet) if has_write(&packet) => {
                let write = Unchecked { from, packet, len: bytes.len() };
                shared.check_writer(&mut shared.state.lock(), write, shared.now());
                None
            }
            Frame::Packet(packet) => Some((from, packet)),
            Frame::Control(_) => None,
        };
        (frames.into_iter().filter_map(decode).collect(), has_more)
    }
}
