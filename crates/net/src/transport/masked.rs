//! The callers that a relay sees at a private address: all of them if its router rewrites sources, and those on its own LAN.
//!
//! Such an address is of no use to a tenant. So the relay names the caller by the one that it announces, and turns that back.

use std::net::SocketAddr;

use ringkeep_core::wire::{Envelope, Onward, Pass};

use super::State;
use super::address::scope;
use crate::session::{Recent, TICKS_A_SECOND, Tick, sender_of};

const CALLERS_MAX: usize = 8192;
/// Longer than a tenant answers the way that it was called.
const CALL_LIFE: Tick = 25 * TICKS_A_SECOND;

#[derive(Clone, Copy)]
struct Caller {
    source: SocketAddr,
    announced: Option<SocketAddr>,
}

pub struct MaskedCallers(Recent<Caller>);

impl Default for MaskedCallers {
    fn default() -> MaskedCallers {
        MaskedCallers(Recent::new(CALLERS_MAX))
    }
}

impl MaskedCallers {
    fn get(&self, name: u64, now: Tick) -> Option<Caller> {
        self.0.peek(name).filter(|(_, called)| now <= called + CALL_LIFE).map(|(caller, _)| *caller)
    }
}

impl State {
    fn is_inward(&self, addr: SocketAddr) -> bool {
        scope(addr.ip()) < scope(self.sessions.me.addr.ip())
    }

    /// For an envelope that is about to be sent on, round a datagram that came from `source`.
    pub fn unmask(&mut self, envelope: &mut Envelope, source: SocketAddr, datagram: &[u8], now: Tick) {
        let Some(name) = self.is_inward(source).then(|| sender_of(datagram)).flatten() else { return };
        let origin = match envelope {
            Envelope::Pass(pass) => pass.origin.as_mut(),
            Envelope::Passed(passed) => passed.first_relay.is_none().then_some(&mut passed.origin),
        };
        // No table lists a gateway. It names its address when a session opens, or when the tenant challenges it.
        let named =
            self.sessions.announced_by(datagram).or_else(|| self.relaying.masked.get(name, now)?.announced);
        let announced = named.filter(|addr| origin.is_some() && !self.is_inward(*addr));
        origin.zip(announced).into_iter().for_each(|(origin, announced)| *origin = announced);
        self.relaying.masked.0.insert(name, Caller { source, announced }, now);
    }

    /// `None` if it leads into this node's own machine or home, where a tenant may only answer a caller.
    pub fn mask(&self, pass: Pass, now: Tick) -> Option<Pass> {
        let Some(Onward::Node(next) | Onward::Relay(next)) = pass.onward else { return Some(pass) };
        match self.relaying.masked.get(pass.to, now) {
            Some(caller) if caller.announced.map(Onward::Node) == pass.onward => {
                Some(Pass { onward: Some(Onward::Node(caller.source)), ..pass })
            }
            Some(caller) if caller.source == next => Some(pass),
            _ => (!self.is_inward(next)).then_some(pass),
        }
    }
}
