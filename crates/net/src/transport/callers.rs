//! A node that is shut out still has the ring's secret, and can put any name on a datagram. So a relay then forwards only
//! for an address from which a member has sent it something sealed.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::Arc;

use ringkeep_core::Contact;
use ringkeep_core::wire::{Envelope, Pass};

use super::udp::Route;
use super::{Shared, State};
use crate::session::{PEERS_MAX, Parked, Recent, Tick, Unwrapped, introduced_by, sender_of, unwrap};
use crate::wire::Control;

pub struct Callers {
    /// By address: who was last heard from there, if anyone, and when that was or it was last asked.
    names: Recent<Option<u64>>,
    hasher: std::hash::RandomState,
    waiting: Parked,
}

impl Default for Callers {
    fn default() -> Callers {
        Callers { names: Recent::new(PEERS_MAX), hasher: Default::default(), waiting: Parked::default() }
    }
}

impl State {
    /// It costs a round trip for each new caller, so it waits until someone has been put out.
    fn checks_callers(&self) -> bool {
        self.sessions.membership.demands_credentials()
    }

    pub fn may_forward_for(&self, source: SocketAddr) -> bool {
        let Callers { names, hasher, .. } = &self.relaying.callers;
        let name = || *names.peek(hasher.hash_one(source))?.0;
        !self.checks_callers() || name().is_some_and(|name| self.sessions.is_in_good_standing(name))
    }
}

impl Shared {
    /// Keeps the envelope, and asks in ways that every release answers. A stranger gets fewer bytes than it sent.
    pub fn question_caller(
        self: &Arc<Self>,
        state: &mut State,
        source: SocketAddr,
        (pass, it): (Pass, &Unwrapped),
        now: Tick,
    ) -> Option<()> {
        let Callers { names, hasher, waiting } = &mut state.relaying.callers;
        waiting.park(0, source, it.whole, now);
        let place = hasher.hash_one(source);
        let is_new = names.peek(place) != Some((&None, now));
        names.insert(place, None, now);
        let key = if pass.origin.is_some() {
            is_new.then_some(())?;
            state.sessions.directory().members().find(|relay| relay.contact.addr == source)?.contact.key
        } else if let Some(key) = introduced_by(it.datagram) {
            key
        } else {
            // The caller may not know this node. It answers its tenant's challenge, with its key.
            let challenge = state.sessions.challenge_as(pass.to, sender_of(it.datagram)?, Some(it.mac))?;
            let from = state.meter.meet(source, None, now).or(state.source_for(source));
            let (me, route) = (state.sessions.me.addr, Route { to: source, from });
            self.emit(&mut state.meter, &mut state.run, me, route, &challenge);
            return Some(());
        };
        self.send_control(state, Contact { key, addr: source }, &Control::ShowCredential);
        Some(())
    }

    /// For an authentic datagram that came straight from `source`.
    pub fn note_caller(&self, state: &mut State, source: SocketAddr, name: u64, now: Tick) {
        if !state.checks_callers() || state.relaying.switchboard.is_idle() {
            return;
        }
        let Callers { names, hasher, waiting } = &mut state.relaying.callers;
        let place = hasher.hash_one(source);
        let was_asked = matches!(names.peek(place), Some((None, _)));
        names.insert(place, Some(name), now);
        for parked in was_asked.then(|| waiting.release(0, source, now)).into_iter().flatten() {
            if let Some(it) = state.relaying.key().and_then(|key| unwrap(key, &parked.bytes))
                && let Envelope::Pass(pass) = it.envelope
            {
                self.pass_on(state, source, pass, it.datagram, now);
            }
        }
    }
}
