//! What a relay may forward. When that runs short it sheds copies, then long values, and a quiet tenant's short
//! datagrams never.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::leases::TENANTS_MAX;
use crate::types::{Time, secs};
use crate::wire::Cargo;

/// So that one long value passes at the speed of the line.
const BURST: Duration = secs(4);

/// The bytes that a rate has yet to pay for.
#[derive(Default)]
struct Debt {
    bytes: f64,
    at: Time,
}

impl Debt {
    /// As a share of a burst.
    fn after(&mut self, len: usize, rate: u64, now: Time) -> f64 {
        let elapsed = now - std::mem::replace(&mut self.at, now);
        self.bytes = (self.bytes - rate as f64 * elapsed.as_secs_f64()).max(0.0);
        (self.bytes + len as f64) / (rate as f64 * BURST.as_secs_f64())
    }
}

#[derive(Default)]
pub(super) struct Toll {
    all: Debt,
    copies: Debt,
    /// Of short datagrams.
    tenants: FxHashMap<u64, Debt>,
}

impl Toll {
    pub fn keep_only(&mut self, is_tenant: impl Fn(u64) -> bool) {
        self.tenants.retain(|name, _| is_tenant(*name));
    }

    /// Copies alone never make it so.
    pub fn is_busy(&mut self, rate: u64, now: Time) -> bool {
        self.all.after(0, rate, now) > 0.4
    }

    /// Rates are in bytes a second.
    pub fn admits(
        &mut self,
        (tenant, cargo, len): (u64, Cargo, usize),
        (rate, copy_rate): (u64, Option<u64>),
        now: Time,
    ) -> bool {
        let used = self.all.after(len, rate, now);
        let (own, own_rate) = match cargo {
            Cargo::Short => (self.tenants.entry(tenant).or_default(), rate / TENANTS_MAX as u64),
            Cargo::Value | Cargo::Copy => (&mut self.copies, copy_rate.unwrap_or(rate)),
        };
        let is_within_own = own.after(len, own_rate, now) <= 1.0;
        let is_admitted = match cargo {
            Cargo::Short => used <= 1.0 || is_within_own,
            Cargo::Value => used <= 0.9,
            Cargo::Copy => used <= 0.25 && is_within_own,
        };
        if is_admitted {
            self.all.bytes += len as f64;
            own.bytes += if is_within_own && cargo != Cargo::Value { len as f64 } else { 0.0 };
        }
        is_admitted
    }
}
