//! How many more bytes of records this node may take.

use std::time::Duration;

use crate::types::{Record, Summary, Time, codec, secs};

/// What a record takes on the disk besides its key and its value.
const ROW_LEN: u64 = 100;
/// By then the range that was declined may have gone, and a smaller one be on offer.
const DECLINE_LIFE: Duration = secs(3600);

#[derive(Default)]
pub(crate) struct Room {
    /// What copies may add without closing the node, if the driver has said.
    pub for_copies: Option<u64>,
    /// Whether a cache could bring the node near to being full.
    pub is_short: bool,
    /// Whether the node is full only in that it has declined a copy.
    pub is_open_to_less: bool,
    /// What the copies under way have yet to add.
    pub promised: u64,
    /// While the node is spent: what is left for the writes that had begun, and for small repairs.
    reserve: Option<u64>,
    /// What the last copy that was declined would have added, and until when that matters.
    declined: (u64, Time),
}

impl Room {
    pub fn needed(wanted: Summary, own: Summary) -> u64 {
        let len = |summary: Summary| summary.bytes.saturating_add(summary.count.saturating_mul(ROW_LEN));
        len(wanted).saturating_sub(len(own))
    }

    pub fn taken_by_graves(summary: Summary) -> u64 {
        summary.grave_bytes.saturating_add(summary.graves.saturating_mul(ROW_LEN))
    }

    pub fn taken_by(record: &Record) -> u64 {
        ROW_LEN + (record.len() + record.trail.as_deref().map_or(0, codec::encoded_len)) as u64
    }

    fn fits_copy(&self, len: u64) -> bool {
        self.for_copies.is_none_or(|room| len <= room.saturating_sub(self.promised))
    }

    /// A full node keeps the ranges that it has, so it takes back one of which it still has four fifths.
    pub fn suits_a_full_node(&self, wanted: Summary, own: Summary) -> bool {
        let (needed, had) = (Room::needed(wanted, own), Room::needed(own, Summary::default()));
        (self.is_open_to_less || needed < had / 4) && self.fits_copy(needed)
    }

    pub fn admits_copy(&mut self, len: u64, now: Time) -> bool {
        let fits = self.fits_copy(len);
        match fits {
            true => self.promised = self.promised.saturating_add(len),
            false => self.declined = (len, now + DECLINE_LIFE),
        }
        fits
    }

    /// The length of a copy that was declined, and still would not fit.
    pub fn shortfall(&self, now: Time) -> Option<u64> {
        let (len, until) = self.declined;
        (now < until && !self.fits_copy(len)).then_some(len)
    }

    pub fn set_spent(&mut self, is_spent: bool, reserve: u64) {
        self.reserve = self.reserve.or(Some(reserve)).filter(|_| is_spent);
    }

    pub(super) fn is_spent(&self) -> bool {
        self.reserve.is_some()
    }

    pub fn may_grow_by(&self, len: u64) -> bool {
        self.reserve.is_none_or(|left| len <= left)
    }

    pub(super) fn note_growth(&mut self, len: u64) {
        self.reserve = self.reserve.map(|left| left.saturating_sub(len));
    }
}
