//! Members whose port is closed, and the open nodes that pass datagrams on to them. It lies beneath the protocol, which
//! sees only packets that take a little longer.
//!
//! | part | job |
//! | --- | --- |
//! | `choice`, `hiring` | A hidden node's relays |
//! | `leases` | A relay's tenants |
//! | `crowding` | Whether the router's table is full |
//! | `switchboard`, `toll` | Each datagram's way, and a relay's budget. A driver holds these, and hands them the [`Duties`]. |

mod choice;
mod crowding;
mod hiring;
mod leases;
mod switchboard;
#[cfg(test)]
mod tests;
mod toll;

use std::net::SocketAddr;
use std::time::Duration;

pub use self::choice::{RELAYS, RELAYS_MIN, choose_relays, relay_cost};
use self::crowding::Crowding;
use self::hiring::Hiring;
pub use self::hiring::NEAREST_ASKED;
use self::leases::Leases;
pub use self::leases::{TENANTS_MAX, TENANTS_USUAL_MAX};
pub use self::switchboard::{Duties, Hint, Path, Paths, RelayTraffic, Switchboard};
use crate::context::Context;
use crate::ring::Overlay;
use crate::types::{
    Contact, Fitness, Intake, Peer, Reach, RelayLack, RelayStatus, RelayTerms, Sender, Time, secs,
};
use crate::wire::ring::OverlayMessage;
use crate::wire::{Message, Packet, Relaying};

/// A relay gives this part of its uplink.
const UPLINK_PARTS: u64 = 4;
/// Bytes a second. Nothing measures the line of a ring that is on one network.
const ONE_NETWORK_RATE: u64 = 125_000_000;
/// A table would fill again within minutes, so direct calls are seldom tried anew.
const TUNNEL_LIFE: Duration = secs(6 * 3600);

/// How a node stands to relaying for others, from the most willing to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stance {
    Willing,
    /// It serves only the members that can't do without it. Several may retire at once, unknown to each other.
    Retiring,
    Unable,
}

impl Stance {
    fn terms(self, binds: bool, tenants: Option<u8>) -> Relaying {
        let tenants = tenants.filter(|_| self != Stance::Unable);
        Relaying::Terms { binds, tenants, is_retiring: self == Stance::Retiring }
    }
}

pub(crate) struct Relays {
    terms: RelayTerms,
    /// Present while the record says that the node is hidden.
    hiring: Option<Hiring>,
    leases: Leases,
    crowding: Crowding,
    tunnelled_until: Time,
    /// A newcomer that few could reach would only do the ring harm.
    is_waiting: bool,
    is_departing: bool,
    stance: Stance,
    duties: Duties,
    has_new_duties: bool,
}

impl Relays {
    /// Comes before the ring's first message, which shows the record.
    pub fn new(cx: &mut Context, holds_ranges: bool) -> Relays {
        let terms = cx.config.relay_terms;
        let needs_relays = terms.is_port_closed && !cx.config.gateway;
        let first = std::mem::take(&mut cx.config.first_relays);
        let hiring = needs_relays.then(|| Hiring::of(&first, cx.now));
        if hiring.is_some() && !cx.me.is_hidden() {
            cx.config.me.set_relays(Some(addresses(&first)));
            cx.me = Peer::new(cx.config.me.clone());
        }
        Relays {
            terms,
            hiring,
            leases: Leases::default(),
            crowding: Crowding::new(cx.config.seed),
            tunnelled_until: Time(0),
            is_waiting: needs_relays && !holds_ranges && first.is_empty(),
            is_departing: false,
            stance: Stance::Unable,
            duties: Duties::default(),
            has_new_duties: false,
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    fn reach(&self, cx: &Context) -> Reach {
        match (cx.now < self.tunnelled_until, self.terms.is_port_closed && !cx.config.gateway) {
            (true, _) => Reach::Tunnelled,
            (false, true) => Reach::Hidden,
            (false, false) => Reach::Open,
        }
    }

    /// Whether members would be left with under two open hosts to relay for them, if this node went.
    pub fn is_indispensable(&self, cx: &mut Context, ring: &Overlay) -> bool {
        let members: Vec<&Peer> = self.leases.current(cx.now).filter_map(|it| ring.peer(it.id())).collect();
        let is_stranded = |tenant: &&Peer| {
            let others = ring.sample(&mut cx.rng);
            let staying = others.iter().filter(|peer| !cx.is_me(peer) && peer.intake != Intake::Closed);
            tenant.intake != Intake::Closed && choose_relays(tenant, staying).len() < RELAYS_MIN
        };
        members.iter().any(is_stranded)
    }

    pub fn status(&self, cx: &Context, ring: &Overlay) -> RelayStatus {
        let host = |tenant: &Contact| ring.record(tenant.id()).map(|it| it.host.clone()).unwrap_or_default();
        let reach = self.reach(cx);
        let lack = self.hiring.as_ref().map_or(Some(RelayLack::Looking), Hiring::lack);
        RelayStatus {
            reach,
            relays: self.hiring.as_ref().map(Hiring::sound).unwrap_or_default(),
            tenants: self.leases.current(cx.now).map(|tenant| (tenant, host(&tenant))).collect(),
            lack: lack.filter(|_| reach != Reach::Open),
            is_waiting: self.is_waiting,
            is_retiring: self.stance == Stance::Retiring && cx.has_tenants,
            suspects_router: self.crowding.has_found_once,
        }
    }

    pub fn set_terms(&mut self, cx: &mut Context, ring: &mut Overlay, terms: RelayTerms) {
        // A full table also makes an open port look closed.
        if terms.is_port_closed && !self.terms.is_port_closed {
            self.crowding.suspect();
        }
        self.terms = terms;
        self.advance(cx, ring);
    }

    pub fn next_timer(&self) -> Time {
        self.hiring.as_ref().map_or(Time::NEVER, Hiring::next_timer)
    }

    /// The chores that have no hurry.
    pub fn tick(&mut self, cx: &mut Context, ring: &mut Overlay, is_departing: bool, has_departed: bool) {
        self.is_departing = is_departing;
        self.is_waiting &= !has_departed;
        self.leases.expire(cx.now);
        if !cx.config.gateway
            && cx.now >= self.tunnelled_until
            && self.crowding.tick(cx, ring)
            && !self.terms.do_new_flows_pass
        {
            self.tunnelled_until = cx.now + TUNNEL_LIFE;
        }
        self.advance(cx, ring);
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        ring: &mut Overlay,
        from: &Sender,
        message: Relaying,
        is_direct: bool,
    ) {
        match message {
            Relaying::Hail { is_direct: true } => {
                cx.send_direct(&from.contact, Relaying::Hailed { is_direct: true })
            }
            Relaying::Hail { is_direct } => cx.send(&from.contact, Relaying::Hailed { is_direct }),
            Relaying::Hailed { is_direct } => self.crowding.handle_hailed(from.id(), is_direct),
            Relaying::Ask { .. } | Relaying::Terms { .. } if !is_direct => {}
            Relaying::Ask { binds, is_pressing } => {
                self.review_stance(cx);
                let may_serve =
                    self.stance == Stance::Willing || self.stance == Stance::Retiring && binds && is_pressing;
                let tenants =
                    may_serve.then(|| self.leases.consider(from, binds, is_pressing, cx.now)).flatten();
                cx.send_direct(&from.contact, self.stance.terms(binds, tenants));
                self.review_duties(cx, ring);
            }
            Relaying::Terms { binds, tenants, is_retiring } => {
                self.hiring
                    .iter_mut()
                    .for_each(|it| it.handle_terms(cx, from.id(), binds, tenants, is_retiring));
                self.advance(cx, ring);
            }
        }
    }

    pub fn advance(&mut self, cx: &mut Context, ring: &mut Overlay) {
        let is_open = self.reach(cx) == Reach::Open;
        if is_open {
            self.hiring = None;
            if cx.me.is_hidden() {
                ring.publish_relays(cx, None);
            }
        } else {
            let hiring = self.hiring.get_or_insert_default();
            hiring.advance(cx, ring, !self.is_waiting);
            if let Some(relays) = hiring.listing().filter(|relays| addresses(relays) != cx.me.relays()) {
                ring.publish_relays(cx, Some(addresses(&relays)));
            }
        }
        if self.is_waiting && (is_open || cx.me.relays().len() >= RELAYS_MIN) {
            self.is_waiting = false;
            ring.come_back(cx);
        }
        self.review_stance(cx);
        self.review_duties(cx, ring);
    }

    fn review_stance(&mut self, cx: &mut Context) {
        let stance = if self.reach(cx) != Reach::Open || cx.config.gateway {
            Stance::Unable
        } else if self.is_departing || self.terms.is_spent || cx.me.fitness() == Fitness::Unfit {
            Stance::Retiring
        } else {
            Stance::Willing
        };
        if std::mem::replace(&mut self.stance, stance) < stance {
            self.leases.give_notice(cx, stance.terms(true, Some(0)));
        }
        cx.has_tenants = stance != Stance::Unable && self.leases.current(cx.now).next().is_some();
    }

    fn review_duties(&mut self, cx: &Context, ring: &Overlay) {
        if !ring.has_met_hidden() && self.hiring.is_none() && self.leases.is_empty() && !self.duties.is_needed
        {
            return;
        }
        let is_open = self.reach(cx) == Reach::Open && !cx.config.gateway;
        let measured = cx.budget.rate().max(cx.uplink.values.rate);
        let uplink = if cx.links.policy().meters_uplink { measured } else { measured.max(ONE_NETWORK_RATE) };
        let relays = self.hiring.as_ref().map(Hiring::sound).unwrap_or_default();
        let duties = Duties {
            is_needed: true,
            name: switchboard::name_of(&cx.me.contact),
            address: Some(cx.me.contact.addr),
            is_open,
            is_tunnelled: self.reach(cx) == Reach::Tunnelled,
            relays: addresses(&relays),
            callees: self.hiring.as_ref().map(Hiring::callees).unwrap_or_default(),
            tenants: self.leases.honoured(),
            rate: uplink / UPLINK_PARTS,
            copy_rate: cx.config.copy_rate,
        };
        self.has_new_duties |= duties != self.duties;
        self.duties = duties;
    }

    pub fn poll_duties(&mut self, cx: &Context, ring: &Overlay) -> Option<Duties> {
        if !self.duties.is_needed {
            self.review_duties(cx, ring);
        }
        std::mem::take(&mut self.has_new_duties).then(|| self.duties.clone())
    }

    pub fn hint(&self, cx: &Context, ring: &Overlay, to: &Contact, packet: &Packet) -> Option<Hint> {
        self.duties.is_needed.then(|| Hint {
            hidden: ring.hidden_at(to).cloned(),
            is_silent: ring.is_probing(to.id()) || cx.links.is_unresponsive(to.id(), cx.now),
            is_ping: packet.messages.iter().any(|it| matches!(it, Message::Overlay(OverlayMessage::Ping(_)))),
        })
    }
}

fn addresses(relays: &[Peer]) -> Vec<SocketAddr> {
    relays.iter().map(|relay| relay.contact.addr).collect()
}
