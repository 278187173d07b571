//! Chord's finger table: for each power of two, the successor of the point that far ahead.

use std::collections::BTreeMap;

use super::Overlay;
use super::chord::UNBROKEN;
use super::lookup::Purpose;
use crate::context::Context;
use crate::types::{Id, Peer};

/// Ticks between refreshes of one finger, while the last refresh changed nothing.
const REFRESH_TICKS: u32 = 8;
/// More are of use only in a ring of billions.
const FINGERS_MAX: u32 = 32;

#[derive(Default)]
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
}

impl Overlay {
    /// The powers whose points lie beyond the successor list, and before this node's own range.
    pub(super) fn finger_powers(&self) -> std::ops::Range<u8> {
        let me = self.me.id();
        let Some(last) = self.ring.successors.iter().take(UNBROKEN).next_back() else { return 0..0 };
        let bits = |id| u128::BITS - me.distance_to(id).leading_zeros();
        let end = self.ring.range_start().map_or(u128::BITS, bits);
        bits(last.id()).max(u128::BITS - FINGERS_MAX) as u8..end as u8
    }

    pub(super) fn tick_fingers(&mut self, cx: &mut Context) {
        let powers = self.finger_powers();
        self.fingers.entries.retain(|power, _| powers.contains(power));
        let mut due: Vec<u8> = powers.clone().filter(|it| !self.fingers.entries.contains_key(it)).collect();
        if self.fingers.rest_ticks > 0 {
            self.fingers.rest_ticks -= 1;
        } else if !powers.is_empty() {
            let next = self.fingers.last_refreshed + 1;
            self.fingers.last_refreshed = if powers.contains(&next) { next } else { powers.start };
            self.fingers.rest_ticks = REFRESH_TICKS;
            due.push(self.fingers.last_refreshed);
        }
        for power in due {
            if !self.lookups.has(Purpose::Finger(power)) {
                let present = self.fingers.entries.get(&power).map(|peer| peer.contact);
                self.start_lookup(cx, Purpose::Finger(power), finger_target(cx.me.id(), power), present);
            }
        }
    }
}
