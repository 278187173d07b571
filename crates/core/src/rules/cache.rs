//! Rule 17: a former member's cache is no copy of the range. It only spares a source the sending of records.
//!
//! A pull offers the fingerprints of what is cached, and the source answers with those that it has no record for.
//! Only a recovery reads it otherwise, so a node's records are never any that it could not have been sent.

use crate::types::kept;

/// What one pull offered.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Offer<T> {
    /// The pull's. No other may have it, in any run.
    pub tag: u64,
    /// Each with its fingerprint.
    pub records: Vec<(u32, T)>,
}

impl<T> Offer<T> {
    /// The answer to another pull calls nothing stale that it was not offered.
    pub fn is_answered_by(&self, tag: u64) -> bool {
        self.tag == tag || !kept("a-chunk-redeems-only-its-own-offer")
    }

    /// The records that the source would have sent.
    pub fn redeem<'a>(&'a self, stale: &'a [u32]) -> impl Iterator<Item = &'a T> {
        let is_current =
            |print: &u32| !stale.contains(print) || !kept("a-cache-gives-only-what-a-member-has");
        self.records.iter().filter(move |(print, _)| is_current(print)).map(|(_, record)| record)
    }
}
