//! Sending and receiving on the caller's own task.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};

use ringkeep_core::{Contact, Packet, Sender, Transmit, codec};

use super::traffic::Meter;
use super::{Incoming, Shared, State};
use crate::emulation::unlabel;
use crate::session::{DATAGRAM_LEN_MAX, Output};
use crate::wire::{Control, Lane, canonical, frame};

/// So that a flood of rubbish can't keep the caller from its other work.
const READS_A_TURN: usize = 64;
const BULK_PACKET_LEN: usize = 256 << 10;

impl Shared {
    pub fn send(self: &Arc<Self>, Transmit { to, packet, bulk }: &Transmit) {
        let (to, state) = (Contact { key: to.key, addr: canonical(to.addr) }, &mut *self.state.lock());
        if *bulk {
            for payload in packet.encode(BULK_PACKET_LEN) {
                self.enqueue(state, to, Lane::Bulk, frame::PACKET, payload);
            }
        } else {
            for payload in packet.encode(state.sessions.room(&to, self.datagram_len_max(to.addr), self.now()))
            {
                self.send_frame(state, to, frame::PACKET, payload);
            }
        }
    }

    pub fn send_control(self: &Arc<Self>, state: &mut State, to: Contact, control: &Control) {
        self.send_frame(state, to, frame::CONTROL, codec::encode(control));
    }

    pub fn send_frame(self: &Arc<Self>, state: &mut State, to: Contact, kind: u8, payload: Vec<u8>) {
        state.count_lapses();
        let (len_max, now, me) = (self.datagram_len_max(to.addr), self.now(), state.sessions.me.addr);
        if !state.sessions.fits(&to, payload.len(), len_max, now) {
            return self.enqueue(state, to, Lane::Requests, kind, payload);
        }
        self.watch_for_silence(state, now);
        let to = state.around_stale_flows(to, now);
        state.meter.meet(to.addr, now);
        let emit = |datagram: &[u8]| self.emit(&mut state.meter, me, to.addr, datagram);
        if state.sessions.seal(&to, (kind, &payload), len_max, now, emit).is_none() {
            state.meter.counts.dropped += 1;
        }
    }

    fn datagram_len_max(&self, to: SocketAddr) -> usize {
        if to.ip().is_loopback() && !self.emulator.as_ref().is_some_and(|emulator| emulator.is_wan()) {
            self.sockets.loopback_datagram_len_max
        } else {
            DATAGRAM_LEN_MAX
        }
    }

    fn emit(&self, meter: &mut Meter, me: SocketAddr, to: SocketAddr, datagram: &[u8]) {
        meter.counts.datagrams_sent += 1;
        meter.counts.bytes_sent += datagram.len() as u64;
        if self.emulator.as_ref().is_none_or(|emulator| emulator.passes(me, to, datagram))
            && let Err(error) = self.sockets.send_to(datagram, to)
        {
            tracing::debug!(%to, %error, "a datagram was not sent");
            meter.counts.dropped += 1;
        }
    }

    pub async fn send_delayed(self: Arc<Self>) {
        while let Some(emulator) = &self.emulator {
            let (to, datagram) = emulator.next_due().await;
            if self.sockets.send_to(&datagram, to).is_err() {
                self.state.lock().meter.counts.dropped += 1;
            }
        }
    }

    pub fn poll_recv(self: &Arc<Self>, cx: &mut Context<'_>) -> Poll<Incoming> {
        while let Poll::Ready(Ok(mut readiness)) = self.sockets.udp.poll_read_ready(cx) {
            match readiness.try_io(|_| self.try_recv()) {
                Ok(Ok(Some(incoming))) => return Poll::Ready(incoming),
                Ok(_) => {
                    cx.waker().wake_by_ref();
                    return Poll::Pending;
                }
                Err(_would_block) => {}
            }
        }
        let inbox = &mut self.state.lock().inbox;
        inbox.pop().map(Poll::Ready).unwrap_or_else(|| {
            inbox.waker = Some(cx.waker().clone());
            Poll::Pending
        })
    }

    /// Fails with `WouldBlock` once the socket is empty.
    pub fn try_recv(self: &Arc<Self>) -> io::Result<Option<Incoming>> {
        let state = &mut *self.state.lock();
        state.inbox.waker = None;
        for _ in 0..READS_A_TURN {
            if let Some(incoming) = state.inbox.pop() {
                return Ok(Some(incoming));
            }
            self.read_datagram(state)?;
        }
        Ok(state.inbox.pop())
    }

    pub fn read_datagram(self: &Arc<Self>, state: &mut State) -> io::Result<()> {
        let (len, source) = self.sockets.udp.get_ref().recv_from(&mut state.buffer)?;
        state.count_lapses();
        let State { sessions, inbox, meter, votes, buffer, .. } = state;
        let datagram = &mut buffer[..len];
        let (source, datagram) =
            if self.emulator.is_some() { unlabel(source, datagram) } else { (source, datagram) };
        let (source, now, me, own_digest) =
            (canonical(source), self.now(), sessions.me.addr, sessions.membership.digest());
        meter.counts.datagrams_received += 1;
        meter.counts.bytes_received += datagram.len() as u64;

        let (mut controls, mut differing) = (Vec::new(), None);
        let opened = sessions.open(source, datagram, now, &mut |output| match output {
            Output::Datagram { to, bytes } => self.emit(meter, me, to, bytes),
            Output::Frame { from, kind, payload, digest } => {
                meter.meet(source, now);
                votes.note_heard(now);
                if digest != own_digest {
                    differing = Some((from.contact, digest));
                }
                match Frame::decode(kind, payload) {
                    Some(Frame::Packet(_)) if inbox.is_full() => meter.counts.dropped += 1,
                    Some(Frame::Packet(packet)) => inbox.push(Incoming::Packet(from, packet)),
                    Some(Frame::Control(control)) => controls.push((from, control)),
                    None => {}
                }
            }
        });
        meter.counts.rejected += u64::from(opened.is_none());
        for (from, control) in controls {
            match control {
                Control::Probe(nonce) => state.probes.note(nonce, |reached| reached.udp = true),
                control => self.obey(state, from, control),
            }
        }
        if let Some((peer, digest)) = differing {
            self.compare_notices(state, peer, digest);
        }
        Ok(())
    }

    pub fn obey(self: &Arc<Self>, state: &mut State, from: Sender, control: Control) {
        match control {
            Control::Ping | Control::Probe(_) => {}
            // A peer may still hold notices that a retirement has dropped here.
            Control::Notices(notices) => self.learn(state, notices).unwrap_or_default(),
            Control::Seen(ip) => self.note_seen(state, from.contact.key, ip),
            Control::DialMe(lane) => self.dial_back(state, from.contact, lane),
            Control::PleaseProbe(target, nonce) => self.probe(state, target, nonce),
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
