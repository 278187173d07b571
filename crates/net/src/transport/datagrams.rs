//! Sending and receiving on the caller's own task.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use ringkeep_core::relays::{Path, Paths};
use ringkeep_core::wire::{Cargo, Envelope, Passed};
use ringkeep_core::{Contact, Packet, Sender, Transmit, codec};

use super::traffic::Meter;
use super::udp::{Batch, Received, Route, Run};
use super::writers::{Unchecked, has_write, needs_check};
use super::{Incoming, Shared, State, knock};
use crate::emulation::unlabel;
use crate::session::{
    DATAGRAM_LEN_MAX, Decrypted, Draft, Output, Sessions, TICKS_A_SECOND, Tick, is_wrapped, name_of,
    sender_of, unwrap,
};
use crate::wire::{Control, Lane, canonical, frame};

/// So that a flood of rubbish can't keep the caller from its other work.
const BATCHES_A_TURN: usize = 8;
const BULK_PACKET_LEN: usize = 256 << 10;
/// The sender of a datagram that has waited longer may have been upgraded to 0.5.0 since, which heeds a dismissal too.
const DISMISSED_AGE_MAX: Duration = Duration::from_secs(1);
const TIDY_INTERVAL: Tick = 15 * TICKS_A_SECOND;

/// A frame that is dealt with once its datagram has been put down.
enum Deferred {
    Packet(Unchecked),
    Control(Sender, Control),
    Acknowledge(Contact, Vec<u8>),
    Acknowledged(Sender, Vec<u8>),
}

/// A peer whose session is ready for a message.
pub struct Prepared {
    to: Contact,
    paths: Paths,
    /// In one datagram.
    room: usize,
}

/// How a datagram came.
#[derive(Clone, Copy)]
struct Arrival<'a> {
    /// Its sender, or the relay that passed it on.
    source: SocketAddr,
    passed: Option<Passed>,
    local_ip: Option<IpAddr>,
    age: Duration,
    decrypted: Option<&'a Decrypted<'a>>,
}

impl Shared {
    pub fn send(self: &Arc<Self>, state: &mut State, Transmit { to, packet, bulk }: &Transmit) {
        let to = Contact { key: to.key, addr: canonical(to.addr) };
        // That spares the write the round trip of being asked.
        if has_write(packet) && state.sessions.may_lack_our_credential(&to.key) {
            state.sessions.offer_credential(&to.key, self.now());
        }
        let Some(Prepared { room, .. }) = self.prepare(state, to, Cargo::Short) else { return };
        for payload in packet.encode(if *bulk { BULK_PACKET_LEN } else { room }) {
            if *bulk {
                self.send_long(state, to, Lane::Bulk, frame::PACKET, payload);
            } else {
                self.send_frame(state, to, frame::PACKET, payload);
            }
        }
    }

    pub fn send_control(self: &Arc<Self>, state: &mut State, to: Contact, control: &Control) {
        self.send_frame(state, to, frame::CONTROL, codec::encode(control));
    }

    pub fn send_frame(self: &Arc<Self>, state: &mut State, to: Contact, kind: u8, payload: Vec<u8>) {
        let Some(prepared) = self.prepare(state, to, Cargo::Short) else { return };
        if Sessions::fits(payload.len(), prepared.room) {
            state.flows.sender.note_datagram(payload.len(), self.seconds());
            self.seal(state, &prepared, kind, &payload);
        } else {
            self.send_long(state, to, Lane::Requests, kind, payload);
        }
    }

    /// For a caller that seals and sends a packet itself. `None` unless it goes directly, and in one datagram.
    pub fn draft(
        self: &Arc<Self>,
        state: &mut State,
        to: Contact,
        payload: &[u8],
        (now, seconds): (Tick, f64),
    ) -> Option<(Route, Draft)> {
        let Prepared { to, paths, room } = self.prepare_at(state, to, Cargo::Short, now)?;
        (matches!(paths[..], [Path { relay: None, .. }]) && payload.len() <= room).then_some(())?;
        let draft = state.sessions.draft(&to, None, &[frame::PACKET], payload, now)?;
        self.watch_for_silence(state, now);
        state.flows.sender.note_datagram(payload.len(), seconds);
        state.meter.count_datagram(draft.sealed_len());
        let from = state.meter.meet(to.addr, None, now).or(state.source_for(to.addr));
        Some((Route { to: to.addr, from }, draft))
    }

    pub fn prepare(&self, state: &mut State, to: Contact, cargo: Cargo) -> Option<Prepared> {
        self.prepare_at(state, to, cargo, self.now())
    }

    fn prepare_at(&self, state: &mut State, to: Contact, cargo: Cargo, now: Tick) -> Option<Prepared> {
        let is_local = self.is_local(state, &to);
        let len_max = if is_local { self.sockets.loopback_datagram_len_max } else { DATAGRAM_LEN_MAX };
        let mut paths = self.paths(state, &to, cargo);
        let mut to = Contact { addr: paths[0].to, ..to };
        if paths[0].relay.is_none() {
            to = state.around_stale_flows(to, now);
            to = state.inside(to, now);
            paths[0].to = to.addr;
        }
        let room = state.sessions.prepare(&to, len_max, now);
        state.meter.counts.dropped += u64::from(room.is_none());
        Some(Prepared { to, paths, room: room? })
    }

    pub fn seal_piece(self: &Arc<Self>, state: &mut State, to: Contact, cargo: Cargo, piece: &[u8]) {
        if let Some(prepared) = self.prepare(state, to, cargo) {
            self.seal(state, &prepared, frame::PIECE, piece);
        }
    }

    /// For a payload that fits.
    fn seal(self: &Arc<Self>, state: &mut State, prepared: &Prepared, kind: u8, payload: &[u8]) {
        let (now, me, Prepared { to, paths, room }) = (self.now(), state.sessions.me.addr, prepared);
        self.watch_for_silence(state, now);
        let source = state.source_for(paths[0].next());
        let State { sessions, meter, run, relaying, .. } = state;
        let emit = |datagram: &[u8]| {
            for path in paths {
                let from = meter.meet(path.next(), None, now).or(source);
                self.emit_along((meter, run, relaying.key()), (me, from), path, datagram);
            }
        };
        sessions.seal(to, (kind, payload), *room, now, emit);
    }

    /// Whether nothing but this machine lies between the node and that peer.
    pub fn is_local(&self, state: &State, to: &Contact) -> bool {
        self.is_on_this_machine(to.addr) && !state.relaying.switchboard.is_indirect(to)
    }

    pub fn has_emulated_nat(&self) -> bool {
        self.emulator.as_ref().is_some_and(|emulator| emulator.is_hidden(self.sockets.local))
    }

    pub fn is_on_this_machine(&self, addr: SocketAddr) -> bool {
        addr.ip().is_loopback() && !self.emulator.as_ref().is_some_and(|emulator| emulator.is_wan())
    }

    pub fn emit(&self, meter: &mut Meter, run: &mut Run, me: SocketAddr, route: Route, datagram: &[u8]) {
        meter.count_datagram(datagram.len());
        if let Some(put_off) = run.put_off.as_mut().filter(|_| !run.is_open) {
            put_off.push((route, datagram.to_vec()));
        } else if self.passes(me, route, datagram) {
            meter.count_failure(self.sockets.udp.push(run, route, datagram));
        }
    }

    fn passes(&self, me: SocketAddr, route: Route, datagram: &[u8]) -> bool {
        self.emulator.as_ref().is_none_or(|emulator| emulator.sack().passes(me, route.to, datagram))
    }

    pub async fn send_delayed(self: Arc<Self>) {
        while let Some(emulator) = &self.emulator {
            let (to, datagram) = emulator.next_due().await;
            let sent = self.sockets.udp.send(Route { to, from: None }, &datagram, datagram.len());
            self.state.lock().meter.count_failure(sent);
        }
    }

    pub fn poll_recv(self: &Arc<Self>, cx: &mut Context<'_>) -> Poll<Incoming> {
        let state = &mut *self.state.lock();
        state.inbox.waker = None;
        for _ in 0..BATCHES_A_TURN {
            if let Some(incoming) = state.inbox.pop() {
                return Poll::Ready(incoming);
            }
            let Poll::Ready(Ok(mut readiness)) = self.sockets.udp.watched().poll_read_ready(cx) else {
                state.inbox.waker = Some(cx.waker().clone());
                return Poll::Pending;
            };
            let is_drained = match self.read_batch(state) {
                Ok(()) => !state.batch.is_full(),
                Err(error) => error.kind() == io::ErrorKind::WouldBlock,
            };
            if is_drained {
                readiness.clear_ready();
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    pub fn try_recv(self: &Arc<Self>, waker: Option<&Waker>) -> Option<Incoming> {
        let state = &mut *self.state.lock();
        state.inbox.waker = None;
        for _ in 0..BATCHES_A_TURN {
            if !state.inbox.is_empty() || state.is_drained || self.read_batch(state).is_err() {
                break;
            }
            state.is_drained = waker.is_some() && !state.batch.is_full();
        }
        let incoming = state.inbox.pop();
        if incoming.is_none() {
            (state.inbox.waker, state.is_drained) = (waker.cloned(), false);
        }
        incoming
    }

    pub fn read_batch(self: &Arc<Self>, state: &mut State) -> io::Result<()> {
        self.sockets.udp.read(&mut state.batch)?;
        let mut batch = std::mem::take(&mut state.batch);
        self.open_all(state, self.arrivals(&mut batch).map(|it| (it, None)));
        state.batch = batch;
        Ok(())
    }

    /// Without what an emulation has put before them.
    pub fn arrivals<'a>(&self, batch: &'a mut Batch) -> impl Iterator<Item = Received<'a>> {
        batch.datagrams().map(|mut received| {
            if self.emulator.is_some() {
                (received.source, received.bytes) = unlabel(received.source, received.bytes);
            }
            received
        })
    }

    pub fn open_all<'a>(
        self: &Arc<Self>,
        state: &mut State,
        datagrams: impl Iterator<Item = (Received<'a>, Option<&'a Decrypted<'a>>)>,
    ) {
        let (now, mut has_acks) = (self.now(), false);
        let nat = self.emulator.as_ref().filter(|_| self.has_emulated_nat());
        for (received, decrypted) in datagrams {
            if nat.is_some_and(|nat| !nat.lets_in(self.sockets.local, received.source)) {
                continue;
            }
            for deferred in self.open(state, received, decrypted, now) {
                match deferred {
                    Deferred::Packet(it) => self.check_writer(state, it, now),
                    Deferred::Control(from, Control::Probe(nonce)) => {
                        state.votes.note_probe(from.contact, nonce, now);
                        state.probes.note(nonce, |it| it.reached.udp = true)
                    }
                    Deferred::Control(from, control) => self.obey(state, from, control),
                    Deferred::Acknowledge(to, ack) => self.send_frame(state, to, frame::ACK, ack),
                    Deferred::Acknowledged(from, ack) => {
                        self.take_ack(state, from.contact.key, &ack);
                        has_acks = true;
                    }
                }
            }
        }
        if has_acks {
            self.send_pieces(state);
        }
        if now >= state.tidy_due {
            state.tidy_due = now + TIDY_INTERVAL;
            state.sessions.tidy(now);
            state.meter.tidy(now);
            state.flows.receiver.tidy(self.seconds());
        }
    }

    fn open(
        self: &Arc<Self>,
        state: &mut State,
        received: Received,
        decrypted: Option<&Decrypted>,
        now: Tick,
    ) -> Vec<Deferred> {
        let Received { source, local_ip, age, bytes } = received;
        if let Some(number) = knock::number_in(bytes) {
            state.probes.note(number, |it| it.reached.udp = true);
            return Vec::new();
        }
        state.meter.counts.datagrams_received += 1;
        state.meter.counts.bytes_received += bytes.len() as u64;
        let local_ip = local_ip.filter(|_| self.sockets.local.ip().is_unspecified());
        let arrival = Arrival { source, passed: None, local_ip, age, decrypted: None };
        if !is_wrapped(bytes) {
            return self.open_sealed(state, Arrival { decrypted, ..arrival }, bytes, now);
        }
        state.fetch_envelope_key();
        let taken =
            state.relaying.key().and_then(|key| unwrap(key, bytes)).and_then(|it| match it.envelope {
                Envelope::Pass(pass) => {
                    self.forward(state, source, pass, &it, now)?;
                    state.meter.meet(source, local_ip, now);
                    Some(Vec::new())
                }
                Envelope::Passed(passed) => {
                    // A stranger that calls through a relay shows nothing of this node's port.
                    let stranger_called_at = state.sessions.stranger_called_at;
                    let deferred = self.open_sealed(
                        state,
                        Arrival { passed: Some(passed), ..arrival },
                        it.datagram,
                        now,
                    );
                    state.sessions.stranger_called_at = stranger_called_at;
                    Some(deferred)
                }
            });
        state.meter.counts.rejected += u64::from(taken.is_none());
        taken.unwrap_or_default()
    }

    fn open_sealed(
        self: &Arc<Self>,
        state: &mut State,
        arrival: Arrival,
        datagram: &[u8],
        now: Tick,
    ) -> Vec<Deferred> {
        let Arrival { source: hop, passed, local_ip, age, decrypted } = arrival;
        let source = passed.map_or(hop, |passed| passed.origin);
        let State { sessions, flows, inbox, meter, run, votes, housemates, relaying, held_writes, .. } =
            state;
        let (me, own_digest) = (sessions.me.addr, sessions.membership.digest());
        let challenger = sessions.challenger(datagram);

        let (mut deferred, mut differing, mut caller) = (Vec::new(), None, None);
        let opened =
            sessions.open_decrypted(source, (datagram, decrypted), now, &mut |output| match output {
                Output::Datagram { to, bytes } => {
                    // A proof goes the way that this node was sending, and all else the way that the datagram came.
                    let path = match challenger {
                        Some(key) => {
                            relaying.switchboard.paths(&Contact { key, addr: to }, Cargo::Short, self.time())
                                [0]
                        }
                        None => Path::back(hop, passed.as_ref(), sender_of(datagram).unwrap_or_default()),
                    };
                    let from = local_ip.filter(|_| path.next() == hop);
                    self.emit_along((meter, run, relaying.key()), (me, from), &path, bytes)
                }
                Output::Frame { mut from, shared_ip_port, kind, payload, digest } => {
                    meter.meet(hop, local_ip, now);
                    caller = passed.is_none().then(|| name_of(&from.contact.key));
                    votes.note_heard(me.ip(), source.ip(), now);
                    if let Some(port) = shared_ip_port {
                        from.contact = housemates.outside(SocketAddr::new(me.ip(), port), from.contact, now);
                    }
                    if passed.is_some() || !relaying.switchboard.is_idle() {
                        let passed = passed.as_ref().map(|passed| (hop, passed));
                        relaying.switchboard.note_heard(&from.contact, passed, self.time());
                    }
                    if digest != own_digest {
                        differing = Some((from.contact, digest));
                    }
                    if let Some(undecoded) = inbox.undecoded.as_mut().filter(|_| kind == frame::PACKET) {
                        return undecoded.push(from, payload);
                    }
                    let mut len = payload.len();
                    let frame = match kind {
                        frame::ACK => return deferred.push(Deferred::Acknowledged(from, payload.to_vec())),
                        frame::PIECE => {
                            let arrived = self.seconds() - age.as_secs_f64();
                            let receipt =
                                flows.receiver.take(from.contact.key, payload, arrived).unwrap_or_default();
                            deferred.extend(
                                receipt.ack.map(|ack| Deferred::Acknowledge(from.contact, ack.to_bytes())),
                            );
                            let Some((kind, whole)) = receipt.message else { return };
                            len = whole.len();
                            Frame::decode(kind, &whole)
                        }
                        _ => Frame::decode(kind, payload),
                    };
                    match frame {
                        // Nor may any other overtake a write.
                        Some(Frame::Packet(packet))
                            if needs_check(&packet) || !deferred.is_empty() || !held_writes.is_empty() =>
                        {
                            deferred.push(Deferred::Packet(Unchecked { from, packet, len }))
                        }
                        Some(Frame::Packet(_)) if inbox.is_full() => meter.counts.dropped += 1,
                        Some(Frame::Packet(packet)) => inbox.push(Incoming::Packet(from, packet)),
                        Some(Frame::Control(Control::Probe(_))) if passed.is_some() => {}
                        Some(Frame::Control(control)) => deferred.push(Deferred::Control(from, control)),
                        None => {}
                    }
                }
            });
        // A silent node is sent the same datagram through each of its relays.
        meter.counts.rejected += u64::from(opened.is_none() && passed.is_none());
        if let Some(caller) = sessions.unverified.take() {
            self.ask_for_notices(state, caller);
        }
        if let Some(name) = caller {
            self.note_caller(state, hop, name, now);
        }
        if !state.held_writes.is_empty() {
            state.release_writes(sender_of(datagram).unwrap_or_default(), now);
        }
        if let Some(caller) = state.sessions.outdated.take() {
            let State { sessions, meter, run, relaying, .. } = state;
            let path = Path::back(hop, passed.as_ref(), name_of(&caller.contact.key));
            let from = (me, local_ip.filter(|_| path.next() == hop));
            if age <= DISMISSED_AGE_MAX {
                sessions.dismiss(caller, now, |it| {
                    self.emit_along((meter, run, relaying.key()), from, &path, it)
                });
            }
            if !caller.is_put_out {
                state.report_outdated(source.ip(), now);
            }
        }
        if let Some(peer) = state.sessions.dismissed_by.take() {
            self.ask_why_dismissed(state, peer);
        }
        if let Some((peer, digest)) = differing {
            self.compare_notices(state, peer, digest);
        }
        deferred
    }

    pub fn obey(self: &Arc<Self>, state: &mut State, from: Sender, control: Control) {
        match control {
            Control::Ping | Control::Probe(_) => {}
            // A peer may still hold notices that a retirement has dropped here.
            Control::Notices(notices) => self.learn(state, notices).unwrap_or_default(),
            Control::Seen(ip) => self.note_seen_by_datagram(state, from.contact.key, ip),
            // Its own router would be what failed them.
            Control::PleaseProbe(..) | Control::PleaseKnock(..)
                if state.relaying.switchboard.is_tunnelled() => {}
            Control::PleaseProbe(target, nonce) => self.probe(state, target, nonce),
            Control::PleaseKnock(addr, number) => self.knock(state, from.contact, addr, number),
            Control::ShowCredential => {
                state.sessions.offer_credential(&from.contact.key, self.now());
                self.send_control(state, from.contact, &Control::Ping);
            }
            Control::Knocking(number) => state.probes.note(number, |it| it.knockers += 1),
        }
    }
}

pub enum Frame {
    Packet(Packet),
    Control(Control),
}

impl Frame {
    /// `None` for what only a later version can read.
    pub fn decode(kind: u8, payload: &[u8]) -> Option<Frame> {
        match kind {
            frame::PACKET => Packet::decode(payload)
                .inspect_err(|error| tracing::debug!(%error, "skipping a packet"))
                .ok()
                .map(Frame::Packet),
            frame::CONTROL => minicbor::decode(payload).ok().map(Frame::Control),
            _ => None,
        }
    }
}
