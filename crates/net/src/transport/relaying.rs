//! Drives the core's [`Switchboard`]: wraps datagrams that go through relays, and passes on those of this node's tenants.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use ringkeep_core::relays::{Path, Paths, Switchboard};
use ringkeep_core::wire::{Cargo, Envelope, Pass};
use ringkeep_core::{Contact, Time};

use super::callers::Callers;
use super::masked::MaskedCallers;
use super::traffic::Meter;
use super::udp::{Route, Run};
use super::{Shared, State};
use crate::crypto::{Mac, MacKey};
use crate::session::{TICKS_A_SECOND, Tick, Unwrapped, wrap};

/// About what an envelope and the headers of IPv4 and UDP add on the line.
const OVERHEAD: usize = 28 + 28;
const REPEATS_LEN: usize = 4096;
/// A challenge is the same each time that it is sent.
const REPEAT_GAP: Tick = TICKS_A_SECOND / 2;

#[derive(Default)]
pub struct Relaying {
    pub switchboard: Switchboard,
    pub callers: Callers,
    pub masked: MaskedCallers,
    /// The ring's, once it has been needed.
    key: Option<MacKey>,
    /// Envelopes that were lately forwarded. Whoever has recorded one can't spend the budget with it.
    repeats: Vec<(Mac, Tick)>,
}

impl Relaying {
    fn is_repeat(&mut self, mac: Mac, now: Tick) -> bool {
        self.repeats.resize(REPEATS_LEN, Default::default());
        let slot = &mut self.repeats[u64::from_ne_bytes(mac) as usize % REPEATS_LEN];
        let is_repeat = slot.0 == mac && now < slot.1 + REPEAT_GAP;
        if !is_repeat {
            *slot = (mac, now);
        }
        is_repeat
    }

    pub fn key(&self) -> Option<&MacKey> {
        self.key.as_ref()
    }
}

impl State {
    pub fn fetch_envelope_key(&mut self) {
        if self.relaying.key.is_none() {
            self.relaying.key = self.sessions.membership.ring_mac().cloned();
        }
    }
}

impl Shared {
    pub fn time(&self) -> Time {
        Time(1) + self.started.elapsed()
    }

    pub fn paths(&self, state: &mut State, to: &Contact, cargo: Cargo) -> Paths {
        if state.relaying.switchboard.is_idle() {
            return Paths::from_buf([Path::direct(to.addr)]);
        }
        state.fetch_envelope_key();
        state.relaying.switchboard.paths(to, cargo, self.time())
    }

    /// Sends a sealed datagram along a path. `from` is the local address to use for the next hop.
    pub fn emit_along(
        &self,
        (meter, run, key): (&mut Meter, &mut Run, Option<&MacKey>),
        (me, from): (SocketAddr, Option<IpAddr>),
        path: &Path,
        datagram: &[u8],
    ) {
        match path.relay.zip(key) {
            None => self.emit(meter, run, me, Route { to: path.to, from }, datagram),
            Some(((relay, pass), key)) => {
                let wrapped = wrap(key, &Envelope::Pass(pass), datagram);
                meter.counts.relayed_bytes_sent += wrapped.len() as u64;
                self.emit(meter, run, me, Route { to: relay, from }, &wrapped);
            }
        }
    }

    /// `None` if the envelope is not this node's to pass on. One that the budget sheds is counted apart.
    pub fn forward(
        self: &Arc<Self>,
        state: &mut State,
        source: SocketAddr,
        pass: Pass,
        it: &Unwrapped,
        now: Tick,
    ) -> Option<()> {
        if state.sessions.is_from_outcast(it.datagram) || state.relaying.is_repeat(it.mac, now) {
            return None;
        }
        match state.may_forward_for(source) {
            true => self.pass_on(state, source, pass, it.datagram, now),
            false => self.question_caller(state, source, (pass, it), now),
        }
    }

    pub fn pass_on(
        &self,
        state: &mut State,
        source: SocketAddr,
        pass: Pass,
        datagram: &[u8],
        now: Tick,
    ) -> Option<()> {
        let (me, pass) = (state.sessions.me.addr, state.mask(pass, now)?);
        let (board, len) = (&mut state.relaying.switchboard, datagram.len() + OVERHEAD);
        let shed = board.traffic.shed;
        let Some((next, mut envelope)) = board.forward(source, pass, len, self.time()) else {
            return (board.traffic.shed > shed).then_some(());
        };
        state.unmask(&mut envelope, source, datagram, now);
        let from = state.meter.meet(next, None, now).or(state.source_for(next));
        let wrapped = wrap(state.relaying.key()?, &envelope, datagram);
        self.emit(&mut state.meter, &mut state.run, me, Route { to: next, from }, &wrapped);
        Some(())
    }
}
