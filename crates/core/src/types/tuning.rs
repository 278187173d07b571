//! The thresholds and caps that switch a node from one behaviour to another.

/// No answer's rightness depends on any of these. The simulator draws them for each seed, so that a ring of
/// twenty reaches the modes that real ones reach only with thousands of nodes.
#[derive(Clone, Debug, PartialEq)]
pub struct Tuning {
    /// A bucket of the digest index splits above this many records.
    pub bucket_records_max: u64,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning { bucket_records_max: 128 }
    }
}
