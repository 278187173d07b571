//! Chord's finger table: for each power of two, the successor of the point that far ahead.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::types::{Id, Peer};

/// Ticks between refreshes of one finger, while the last refresh changed nothing.
const REFRESH_TICKS: u32 = 8;
/// More are of use only in a ring of billions.
pub(super) const FINGERS_MAX: u32 = 32;

#[derive(Clone, Default)]
pub(super) struct Fingers {
    /// By the power of two.
    entries: BTreeMap<u8, Peer>,
    last_refreshed: u8,
    rest_ticks: u32,
}

pub(super) fn finger_target(me: Id, power: u8) -> Id {
    Id(me.0.wrapping_add(1 << power))
}

impl Fingers {
    pub fn iter(&self) -> impl Iterator<Item = &Peer> {
        self.entries.values()
    }

    pub fn get(&self, power: u8) -> Option<&Peer> {
        self.entries.get(&power)
    }

    pub fn set(&mut self, power: u8, peer: Peer) {
        if self.entries.insert(power, peer.clone()).is_some_and(|old| old != peer) {
            // Where one finger was stale, others are likely to be.
            self.rest_ticks = 0;
        }
    }

    pub fn update(&mut self, new: &Peer) {
        self.entries.values_mut().filter(|peer| peer.id() == new.id()).for_each(|peer| *peer = new.clone());
    }

    pub fn remove(&mut self, id: Id) {
        self.entries.retain(|_, peer| peer.id() != id);
    }

    /// The powers to look up in this tick: those that have no finger, and now and then one of the others.
    pub fn tick(&mut self, powers: Range<u8>) -> Vec<u8> {
        self.entries.retain(|power, _| powers.contains(power));
        let mut due: Vec<u8> = powers.clone().filter(|power| !self.entries.contains_key(power)).collect();
        if self.rest_ticks > 0 {
            self.rest_ticks -= 1;
        } else if !powers.is_empty() {
            let next = self.last_refreshed + 1;
            self.last_refreshed = if powers.contains(&next) { next } else { powers.start };
            self.rest_ticks = REFRESH_TICKS;
            due.push(self.last_refreshed);
        }
        due
    }
}
