//! Keeps the readers that a member meets within what a home router's table holds.

use super::rate::Rate;
use crate::types::{Id, Recent, Time, Tuning};
use crate::wire::Grant;

/// How long a router remembers an address.
const ROUTER_MEMORY_S: f32 = 30.0;
/// The part of a crowd that is set aside for hot keys' direct readers. It is fixed, so that a key's members agree.
const DIRECT_PART: f32 = 0.65;
const MET_MAX: usize = 32;
const REMOTE_PART: f32 = Grant::REMOTE as f32 / u8::MAX as f32;

#[derive(Default)]
pub(super) struct Crowd {
    /// Reads of keys that are not hot, which may each come from another address.
    strangers: Rate,
    /// The latest of those readers. A gateway is one address, however much it reads.
    met: Recent<Id, ()>,
    /// Gets of this member's hot keys in the whole ring.
    hot_gets: Rate,
}

fn allowance(tuning: &Tuning) -> f32 {
    f32::from(tuning.crowd_reads) * DIRECT_PART
}

impl Crowd {
    pub fn add(&mut self, now: Time, reader: Option<Id>, hot_gets: usize) {
        let is_stranger = reader.is_some_and(|reader| self.met.peek(&reader).is_none());
        reader.into_iter().for_each(|reader| _ = self.met.touch(reader, MET_MAX, || (), |_| 1));
        self.strangers.add(now, is_stranger.into());
        self.hot_gets.add(now, hot_gets);
    }

    /// A key with so many gets in a second has turned hot.
    pub fn note_hot(&mut self, gets: f32) {
        self.strangers.per_second = (self.strangers.per_second - gets).max(0.0);
        self.hot_gets.per_second += gets;
    }

    pub fn is_too_large(&self, tuning: &Tuning) -> bool {
        let direct = allowance(tuning).min(REMOTE_PART * self.hot_gets.per_second);
        self.strangers.per_second + direct > tuning.crowd_reads.into()
    }

    /// The part of hot keys' gets that may come direct. However many those are, they come from that part of the ring
    /// again and again.
    pub fn direct(&self, tuning: &Tuning, ring_size: usize) -> f32 {
        let (of_gets, of_ring) = (1.0 / self.hot_gets.per_second, ROUTER_MEMORY_S / ring_size as f32);
        (allowance(tuning) * (of_gets * of_gets + of_ring * of_ring).sqrt()).min(REMOTE_PART)
    }
}
