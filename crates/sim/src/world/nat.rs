//! Routers that let in only answers, and the transport's part in relaying.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ringkeep_core::relays::{Path, Paths, RELAYS, RELAYS_MIN, TENANTS_USUAL_MAX};
use ringkeep_core::wire::{Cargo, Envelope};
use ringkeep_core::{Contact, Packet, RelayStatus, RelayTerms, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{World, trace};
use crate::machine::Input;
use crate::{Machine, Micros, SECOND};

const MAPPING_LIFE: Micros = 30 * SECOND;
/// About what the real one adds to a datagram.
pub(super) const ENVELOPE_LEN: usize = 28;

/// When its machine last sent to each address.
#[derive(Clone, Default)]
pub(crate) struct Nat(FxHashMap<SocketAddr, Micros>);

impl Nat {
    pub fn note_sent(&mut self, to: SocketAddr, now: Micros) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, at| now < *at + MAPPING_LIFE);
            self.0.reserve(self.0.len());
        }
        self.0.insert(to, now);
    }

    pub fn lets_in(&self, from: SocketAddr, now: Micros) -> bool {
        self.0.get(&from).is_some_and(|at| now < at + MAPPING_LIFE)
    }
}

/// What a packet has about it on a leg to or from a relay.
#[derive(Clone)]
pub(super) struct Wrapping {
    /// Where this leg begins and ends.
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub envelope: Option<Envelope>,
    /// Shared by the copies that go by different paths, of which the real transport takes only the first.
    pub is_delivered: Option<Arc<AtomicBool>>,
}

impl Wrapping {
    /// `None` for a packet that simply goes to the address that it is for.
    pub fn of_each(paths: Paths, from: SocketAddr, to: SocketAddr) -> Vec<Option<Box<Wrapping>>> {
        let is_delivered = (paths.len() > 1).then(Arc::default);
        let wrap = |path: &Path| {
            let envelope = path.relay.map(|(_, pass)| Envelope::Pass(pass));
            let wrapping = Wrapping { from, to: path.next(), envelope, is_delivered: is_delivered.clone() };
            (paths[..] != [Path::direct(to)]).then(|| Box::new(wrapping))
        };
        paths.iter().map(wrap).collect()
    }

    pub fn is_repeat(&self) -> bool {
        self.is_delivered.as_ref().is_some_and(|it| it.swap(true, Ordering::Relaxed))
    }
}

impl Machine {
    pub fn is_hidden(&self) -> bool {
        self.nat.is_some()
    }

    pub fn relay_status(&self) -> Option<RelayStatus> {
        self.process.as_ref().map(|process| process.node.relay_status())
    }

    pub(crate) fn relay_terms(&self) -> RelayTerms {
        RelayTerms { is_port_closed: self.is_hidden(), ..RelayTerms::default() }
    }
}

impl World {
    /// For how many more hidden nodes there are sure to be relays, without the machines that `go`. Each needs two hosts
    /// besides its own.
    fn room_for_hidden(&self, go: impl Fn(&Machine) -> bool) -> isize {
        let staying = || self.machines.iter().filter(|it| it.is_staying() && !go(it));
        let open_hosts =
            staying().filter(|it| !it.is_hidden()).map(|it| it.host).collect::<FxHashSet<_>>().len();
        let room = if open_hosts > RELAYS_MIN { (open_hosts - 1) * TENANTS_USUAL_MAX / RELAYS } else { 0 };
        room as isize - staying().filter(|it| it.is_hidden()).count() as isize
    }

    pub(crate) fn lacks_relays(&self, go: impl Fn(&Machine) -> bool) -> bool {
        self.room_for_hidden(go) < 0
    }

    pub(super) fn draw_nat(&mut self) -> Option<Nat> {
        let share = self.settings.hidden_share;
        (share > 0.0 && self.room_for_hidden(|_| false) > 0 && self.rng.f64() < share).then(Nat::default)
    }

    /// Nobody gives a closed port as a seed. But every open node may be new to the ring.
    pub(super) fn open_seed(&mut self, m: usize, seed: usize) -> usize {
        if !self.machines[seed].is_hidden() {
            return seed;
        }
        let mut open =
            self.select(|it| it.is_staying() && !it.is_hidden() && it.id() != self.machines[m].id());
        self.rng.shuffle(&mut open);
        open.into_iter().max_by_key(|&it| self.machines[it].is_ready()).unwrap_or(seed)
    }

    /// Puts a machine behind a router that forwards nothing, or opens its port. A run that is under way is not told.
    pub fn set_hidden(&mut self, m: usize, is_hidden: bool) {
        trace!(self, "{:?} PORT {}", self.machines[m].id(), if is_hidden { "CLOSED" } else { "OPEN" });
        self.machines[m].nat = is_hidden.then(Nat::default);
    }

    /// As the real node's checks do, within a minute.
    pub fn tell_of_port(&mut self, m: usize) {
        self.give(m, Input::Port);
    }

    /// Its router forgets every flow.
    pub fn reboot_router(&mut self, m: usize) {
        self.set_hidden(m, self.machines[m].is_hidden());
    }

    /// `None` while the sender knows of no hidden node.
    pub(super) fn paths(&mut self, m: usize, to: &Contact, packet: &Packet, cargo: Cargo) -> Option<Paths> {
        let (now, process) = (Time(self.now), self.machines[m].process.as_mut()?);
        if let Some(hint) = process.node.hint(to, packet) {
            process.switchboard.note_hint(to, hint, now);
        }
        (!process.switchboard.is_idle()).then(|| process.switchboard.paths(to, cargo, now))
    }
}
