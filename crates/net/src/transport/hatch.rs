//! Sending and reading on several threads. Each has a socket of its own on the node's port, and the kernel gives it a share
//! of the peers. Only the sessions' bookkeeping needs the lock: system calls, codecs and encryption do without.

use std::io;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use ringkeep_core::{Contact, Packet, Sender, Transmit, prefetch};
use rustc_hash::FxHashMap;

use super::Transport;
use super::datagrams::Frame;
use super::inbox::Undecoded;
use super::sockets::GATEWAY_RECEIVE_BUFFER_LEN;
use super::udp::{BATCH_LEN, Batch, Udp};
use super::writers::{Unchecked, needs_check};
use crate::emulation::Emulator;
use crate::session::{DATAGRAM_LEN_MAX, Decrypter, PEERS_MAX, ROOM_MAX, name_of, sender_of};
use crate::wire::{canonical, frame};

/// So that no thread waits long for the lock.
const SEALED_A_TURN: usize = 128;
const BATCHES_A_TURN: usize = 16;
const READ_TURNS_MAX: usize = 2;
const READ_LEN_MAX: usize = 256 << 10;
/// A turn takes about 0.1 ms, and the shortest sleep of a virtual core five times that.
const LOCK_SPIN_TIME: Duration = Duration::from_micros(300);
const SPINS_A_TRY: usize = 20;
const LOCK_TRIES: usize = 50;
const LOCK_TRY_GAP: Duration = Duration::from_micros(50);

/// Stays out of the lock's queue. A thread in it may be handed the lock while asleep, and a virtual core is slow to wake.
fn lock_unfairly<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    let (began, mut sleeps) = (Instant::now(), 0);
    while sleeps < LOCK_TRIES {
        match mutex.try_lock() {
            Some(guard) => return guard,
            None if began.elapsed() < LOCK_SPIN_TIME => (0..SPINS_A_TRY).for_each(|_| std::hint::spin_loop()),
            None => {
                std::thread::sleep(LOCK_TRY_GAP);
                sleeps += 1;
            }
        }
    }
    mutex.lock()
}

/// One thread's way in and out.
pub struct Hatch {
    transport: Transport,
    udp: Udp,
    batches: [Batch; BATCHES_A_TURN],
    /// By the names of the peers that it has heard. One that is out of date only fails.
    decrypters: FxHashMap<u64, Decrypter>,
    /// A failed decryption wipes its bytes, so it works on these.
    copies: Vec<u8>,
    packets: Undecoded,
}

impl Transport {
    /// Each must be read, since together they take all the datagrams that come. The first has the node's own socket.
    pub fn hatches(&self, count: usize) -> io::Result<Vec<Hatch>> {
        let hatch = |udp| Hatch {
            transport: self.clone(),
            udp,
            batches: Default::default(),
            decrypters: FxHashMap::default(),
            copies: Vec::new(),
            packets: Undecoded::default(),
        };
        Ok(self.shared.sockets.share_udp(count)?.into_iter().map(hatch).collect())
    }

    /// What a busy gateway's socket should be able to hold, if the system has granted it much less.
    pub fn missing_receive_buffer_len(&self) -> Option<usize> {
        let granted = socket2::SockRef::from(&self.shared.sockets.udp.socket).recv_buffer_size().ok()?;
        (granted < GATEWAY_RECEIVE_BUFFER_LEN).then_some(GATEWAY_RECEIVE_BUFFER_LEN)
    }
}

impl Hatch {
    /// As [`Transport::send`] for each.
    pub fn send(&self, mut transmits: Vec<Transmit>) {
        let shared = &self.transport.shared;
        let is_loopback_local = shared.is_on_this_machine((std::net::Ipv4Addr::LOCALHOST, 0).into());
        let local_room = ROOM_MAX + shared.sockets.loopback_datagram_len_max - DATAGRAM_LEN_MAX;
        let encode = |transmit: &mut Transmit| {
            self.transport.add_credentials(&mut transmit.packet);
            let is_local = is_loopback_local && transmit.to.addr.ip().is_loopback();
            (!transmit.bulk).then(|| transmit.packet.encode(if is_local { local_room } else { ROOM_MAX }))
        };
        for transmits in transmits.chunks_mut(SEALED_A_TURN) {
            transmits.iter().flat_map(|it| it.packet.messages.iter().take(2)).for_each(prefetch);
            let encoded: Vec<_> = transmits.iter_mut().map(encode).collect();
            let (mut drafts, mut state) = (Vec::with_capacity(SEALED_A_TURN), lock_unfairly(&shared.state));
            let now = (shared.now(), shared.seconds());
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
            let sealed = drafts.into_iter().map(|(route, draft)| (route, draft.seal())).chain(others);
            let sealed =
                sealed.filter(|(route, it)| sack.as_mut().is_none_or(|sack| sack.passes(me, route.to, it)));
            self.udp.send_many(&Vec::from_iter(sealed), |error| {
                shared.state.lock().meter.count_failure(Err(error))
            });
        }
    }

    /// Gives some of the packets in the socket, and returns whether it has more. All else goes to [`Transport::take_or_wake`].
    pub fn read(&mut self, mut take: impl FnMut(Sender, Packet)) -> bool {
        let (shared, mut has_more) = (&self.transport.shared, false);
        self.packets.clear();
        for _ in 0..READ_TURNS_MAX {
            let (mut received, mut len) = (Vec::with_capacity(BATCHES_A_TURN * BATCH_LEN), 0);
            for batch in &mut self.batches {
                has_more = self.udp.read(batch).is_ok() && batch.is_full();
                received.extend(shared.arrivals(batch).inspect(|it| len += it.bytes.len()));
                if !has_more || len > READ_LEN_MAX {
                    break;
                }
            }
            if received.is_empty() {
                break;
            }
            let senders = Vec::from_iter(received.iter().map(|it| sender_of(it.bytes).unwrap_or_default()));
            let decrypters = Vec::from_iter(senders.iter().map(|name| self.decrypters.get(name).copied()));
            self.copies.clear();
            received.iter().for_each(|it| self.copies.extend_from_slice(it.bytes));
            let mut copies = &mut self.copies[..];
            let decrypted = Vec::from_iter(received.iter().zip(decrypters).map(|(it, decrypter)| {
                let copy = copies.split_off_mut(..it.bytes.len())?;
                decrypter?.decrypt(copy)
            }));

            let state = &mut *lock_unfairly(&shared.state);
            state.sessions.warm(senders.iter().copied());
            state.meter.warm(received.iter().map(|it| it.source));
            state.inbox.undecoded = Some(std::mem::take(&mut self.packets));
            shared.open_all(state, received.into_iter().zip(decrypted.iter().map(Option::as_ref)));
            self.packets = state.inbox.undecoded.take().unwrap_or_default();
            if self.decrypters.len() > PEERS_MAX {
                self.decrypters.clear();
            }
            for (name, _) in senders.iter().zip(&decrypted).filter(|(_, it)| it.is_none()) {
                self.decrypters.extend(state.sessions.decrypter(*name).map(|it| (*name, it)));
            }
            if !has_more || self.packets.bytes_len() > READ_LEN_MAX {
                break;
            }
        }
        let decode = |(from, bytes): (Sender, &[u8])| match Frame::decode(frame::PACKET, bytes)? {
            // A gateway owns nothing, but may be asked to pass a write on.
            Frame::Packet(packet) if needs_check(&packet) => {
                let write = Unchecked { from, packet, len: bytes.len() };
                shared.check_writer(&mut shared.state.lock(), write, shared.now());
                None
            }
            Frame::Packet(packet) => Some((from, packet)),
            Frame::Control(_) => None,
        };
        self.packets.iter().filter_map(decode).for_each(|(from, packet)| take(from, packet));
        has_more
    }
}
