//! A relay's side: the hidden nodes that it forwards for.

use std::time::Duration;

use crate::context::Context;
use crate::types::{Contact, Sender, Time, secs};
use crate::wire::Relaying;

pub const TENANTS_MAX: usize = 16;
/// The rest of the places are kept for members whose relays have died.
pub const TENANTS_USUAL_MAX: usize = 12;
/// A lease that has not been renewed for this long takes no place.
const LEASE_LIFE: Duration = secs(8);
/// It is still honoured, since tables name a relay for a while after its tenant has moved on.
const GRACE: Duration = secs(60);
const LEASES_MAX: usize = 3 * TENANTS_MAX;

/// Each run of a tenant, where its last renewal came from, and when. The newest is first. Two copies of a node need a lease
/// each, or they could not find each other out.
#[derive(Default)]
pub(super) struct Leases(Vec<(Sender, Time)>);

impl Leases {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn honoured(&self) -> Vec<Contact> {
        self.0.iter().map(|(tenant, _)| tenant.contact).collect()
    }

    pub fn current(&self, now: Time) -> impl Iterator<Item = Contact> {
        self.0
            .iter()
            .filter(move |(_, renewed)| now - *renewed < LEASE_LIFE)
            .map(|(tenant, _)| tenant.contact)
    }

    /// How many others it serves, if it takes this one too.
    pub fn consider(&mut self, asker: &Sender, binds: bool, is_pressing: bool, now: Time) -> Option<u8> {
        let others = self.current(now).filter(|tenant| tenant.key != asker.contact.key).count();
        let is_tenant = others < self.current(now).count();
        if others >= if is_tenant || is_pressing { TENANTS_MAX } else { TENANTS_USUAL_MAX } {
            return None;
        }
        if binds {
            let mut earlier_runs = 0;
            self.0.retain(|(tenant, _)| {
                let is_its = tenant.contact.key == asker.contact.key;
                let is_replaced = is_its && (tenant.boot == asker.boot || tenant.contact == asker.contact);
                earlier_runs += usize::from(is_its && !is_replaced);
                !is_its || !is_replaced && earlier_runs == 1
            });
            self.0.truncate(LEASES_MAX - 1);
            self.0.insert(0, (*asker, now));
        }
        Some(others as u8)
    }

    /// Tells the tenants to look elsewhere, sooner than their next renewal would.
    pub fn give_notice(&self, cx: &mut Context, terms: Relaying) {
        for tenant in self.current(cx.now) {
            cx.send_direct(&tenant, terms);
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|(_, renewed)| now - *renewed < GRACE);
    }
}
