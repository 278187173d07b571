//! A digest of a set of records, which members compare in place of the records.

use std::fmt;

use minicbor::{Decode, Encode};

use crate::types::codec::is_zero;
use crate::types::{Id, Record, Tick, Version};

/// The most bytes in a bucket, and in one message of a copy, unless one record is longer.
pub(crate) const BUCKET_LEN_MAX: u64 = 96 << 10;
/// So many buckets are read, and compared by one sketch, at a time.
pub(crate) const SKETCH_BUCKETS: u64 = 8;
const READ_SKETCHES_MAX: u64 = 8;

/// Stands for a set of records. Equal sets have equal summaries.
#[derive(Clone, Copy, Default, Eq, Encode, Decode)]
pub struct Summary {
    #[cbor(n(0), with = "crate::types::codec::wide")]
    pub digest: u128,
    #[n(1)]
    pub count: u64,
    #[n(2)]
    pub bytes: u64,
    /// They are in the count too.
    #[cbor(n(3), default, skip_if = "is_zero")]
    pub graves: u64,
    /// The records that have yet to be trimmed. Members differ in this, so it is not compared.
    #[cbor(n(4), default, skip_if = "is_zero")]
    pub long_trails: u64,
    /// No record's last change is above it. It never falls, so it is not compared either.
    #[cbor(n(5), default, skip_if = "is_zero")]
    pub newest: Tick,
    /// The length of the graves' keys, which is in the bytes too.
    #[cbor(n(6), default, skip_if = "is_zero")]
    pub grave_bytes: u64,
    /// The sum of their [full names](Record::full_name). Before the switch it is sent as zero, and then not compared.
    #[cbor(n(7), default, skip_if = "is_zero", with = "crate::types::codec::wide")]
    pub sum: u128,
}

impl PartialEq for Summary {
    fn eq(&self, other: &Summary) -> bool {
        (self.digest, self.count, self.bytes) == (other.digest, other.count, other.bytes)
            && (self.sum == other.sum || self.sum == 0 || other.sum == 0)
    }
}

pub(crate) fn digest_of(id: Id, name: Version) -> u128 {
    xxhash_rust::xxh3::xxh3_128([id.0.to_be_bytes(), name.bits().to_be_bytes()].as_flattened())
}

impl Summary {
    pub(crate) fn of(id: Id, record: &Record) -> Summary {
        Summary {
            digest: digest_of(id, record.name()),
            count: 1,
            bytes: record.len() as u64,
            graves: record.is_grave().into(),
            long_trails: record.needs_trimming().into(),
            newest: record.changed_at(),
            grave_bytes: if record.is_grave() { record.len() as u64 } else { 0 },
            sum: record.full_name().bits(),
        }
    }

    pub(crate) fn plus(self, other: Summary) -> Summary {
        Summary {
            digest: self.digest.wrapping_add(other.digest),
            count: self.count.wrapping_add(other.count),
            bytes: self.bytes.wrapping_add(other.bytes),
            graves: self.graves.wrapping_add(other.graves),
            long_trails: self.long_trails.wrapping_add(other.long_trails),
            newest: self.newest.max(other.newest),
            grave_bytes: self.grave_bytes.wrapping_add(other.grave_bytes),
            sum: self.sum.wrapping_add(other.sum),
        }
    }

    pub(crate) fn minus(self, other: Summary) -> Summary {
        Summary {
            digest: self.digest.wrapping_sub(other.digest),
            count: self.count.wrapping_sub(other.count),
            bytes: self.bytes.wrapping_sub(other.bytes),
            graves: self.graves.wrapping_sub(other.graves),
            long_trails: self.long_trails.wrapping_sub(other.long_trails),
            newest: self.newest,
            grave_bytes: self.grave_bytes.wrapping_sub(other.grave_bytes),
            sum: self.sum.wrapping_sub(other.sum),
        }
    }

    /// The records that a client could read.
    pub(crate) fn live(self) -> u64 {
        self.count.saturating_sub(self.graves)
    }

    pub(crate) fn live_bytes(self) -> u64 {
        self.bytes.saturating_sub(self.grave_bytes)
    }

    /// How many buckets of `records_max` these records would fill.
    pub(crate) fn buckets(self, records_max: u64) -> u64 {
        self.count.div_ceil(records_max).max(self.bytes.div_ceil(BUCKET_LEN_MAX).min(self.count))
    }

    /// Whether a member may read them at once. That is far more than any span that is sized to be compared.
    pub(crate) fn fits_a_read(self, records_max: u64) -> bool {
        self.sketches(records_max) <= READ_SKETCHES_MAX
    }

    /// How many sketches it would take to compare them.
    pub(crate) fn sketches(self, records_max: u64) -> u64 {
        Summary { bytes: self.bytes.div_ceil(SKETCH_BUCKETS), ..self }.buckets(SKETCH_BUCKETS * records_max)
    }
}

impl fmt::Debug for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{:04x}", self.count, self.digest >> 112)
    }
}
