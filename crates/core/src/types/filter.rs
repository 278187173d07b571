//! Leaving records out of a scan where they are stored: by prefix, or because the asker has them already.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use sha2::{Digest, Sha256};

use crate::types::{Id, Page, Record, is_reserved};

pub const FINGERPRINT_LEN: usize = 3;
pub const FINGERPRINTS_MAX: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Filter {
    /// Only keys that start with this pass.
    #[cbor(n(0), with = "crate::types::codec::blob")]
    pub prefix: Bytes,
    /// The [`Checksum::fingerprint`]s of records that the asker has, end to end. Each holds one record back.
    #[cbor(n(1), with = "crate::types::codec::blob")]
    pub known: Bytes,
    /// The asker takes the page from another member than the orderer. The entry node sets this.
    #[cbor(n(2), default)]
    pub from_any_member: bool,
}

/// Which of a filter's known records a page has left out.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LeftOut {
    /// A bit for each fingerprint, from the lowest bit of the first byte.
    #[cbor(n(0), with = "crate::types::codec::blob")]
    pub matched: Bytes,
    /// [`Checksum::of_all`] of those records. Fingerprints are short enough to collide, and this shows if one has.
    #[n(1)]
    pub checksum: Checksum,
}

impl LeftOut {
    pub fn includes(&self, place: usize) -> bool {
        self.matched.get(place / 8).is_some_and(|byte| byte >> (place % 8) & 1 == 1)
    }
}

/// Stands for a key and its value, whatever the version. A writer can't forge one to hide a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Checksum(#[n(0)] pub Id);

impl Checksum {
    pub fn of_kind(id: Id, is_set: bool, value: &[u8]) -> Checksum {
        Checksum::of(if is_set { Id(!id.0) } else { id }, value)
    }

    pub fn of(id: Id, value: &[u8]) -> Checksum {
        Checksum::from(Sha256::new_with_prefix(id.0.to_be_bytes()).chain_update(value))
    }

    /// For records in ID order.
    pub fn of_all(records: impl IntoIterator<Item = Checksum>) -> Checksum {
        records.into_iter().fold(Sha256::new(), |all, one| all.chain_update(one.0.0.to_be_bytes())).into()
    }

    pub fn fingerprint(self) -> [u8; FINGERPRINT_LEN] {
        let [a, b, c, ..] = self.0.0.to_be_bytes();
        [a, b, c]
    }
}

impl From<Sha256> for Checksum {
    fn from(hash: Sha256) -> Checksum {
        Checksum(Id::from_prefix(&hash.finalize().into()))
    }
}

/// A filter at work on one page's records, which it must be shown in ID order.
pub(crate) struct Sieve<'a> {
    prefix: &'a [u8],
    /// Each fingerprint and its place, sorted.
    known: Vec<([u8; FINGERPRINT_LEN], usize)>,
    matched: Vec<u8>,
    left_out: Vec<Checksum>,
}

impl<'a> Sieve<'a> {
    pub fn new(filter: &'a Filter) -> Sieve<'a> {
        let mut known: Vec<_> = filter.known.as_chunks().0.iter().copied().zip(0..FINGERPRINTS_MAX).collect();
        known.sort_unstable();
        Sieve {
            prefix: &filter.prefix,
            matched: vec![0; known.len().div_ceil(8)],
            known,
            left_out: Vec::new(),
        }
    }

    pub fn passes(&mut self, id: Id, record: &Record) -> bool {
        // An empty slice may point at no page, where `memcmp` is slow.
        (self.prefix.is_empty() || record.key.starts_with(self.prefix))
            && !is_reserved(&record.key)
            && (self.known.is_empty() || !self.holds_back(id, record))
    }

    fn holds_back(&mut self, id: Id, record: &Record) -> bool {
        let checksum = Checksum::of_kind(id, record.is_set(), &record.value);
        let from = self.known.partition_point(|(known, _)| *known < checksum.fingerprint());
        let alike = self.known[from..].iter().take_while(|(known, _)| *known == checksum.fingerprint());
        let mut bits = alike.map(|(_, place)| (place / 8, 1 << (place % 8)));
        let Some((byte, bit)) = bits.find(|&(byte, bit)| self.matched[byte] & bit == 0) else { return false };
        self.matched[byte] |= bit;
        self.left_out.push(checksum);
        true
    }

    pub fn finish(self) -> LeftOut {
        LeftOut { matched: self.matched.into(), checksum: Checksum::of_all(self.left_out) }
    }
}

impl Filter {
    /// Filters a page that has been read whole.
    pub fn apply(&self, mut page: Page) -> Page {
        let mut sieve = Sieve::new(self);
        page.records.retain(|record| sieve.passes(Id::of_key(&record.key), record));
        page.left_out = Some(sieve.finish());
        page
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Boot, Version};

    fn sift(filter: Filter, records: &[(&'static str, &'static str)]) -> (Vec<Bytes>, LeftOut) {
        let version = Version { boot: Boot(1), serial: 1 };
        let records = records.iter().map(|&(key, value)| Record::new(key.into(), value.into(), version));
        let page = filter.apply(Page { records: records.collect(), next: None, left_out: None });
        (page.records.into_iter().map(|record| record.key).collect(), page.left_out.unwrap())
    }

    fn checksum(key: &str, value: &str) -> Checksum {
        Checksum::of(Id::of_key(key.as_bytes()), value.as_bytes())
    }

    #[test]
    fn only_new_and_changed_records_with_the_prefix_pass() {
        let known = [checksum("a/gone", "1"), checksum("a/same", "1"), checksum("a/changed", "1")];
        let filter = Filter {
            prefix: "a/".into(),
            known: known.iter().flat_map(|it| it.fingerprint()).collect(),
            ..Filter::default()
        };
        let (passed, left_out) =
            sift(filter, &[("a/same", "1"), ("a/changed", "2"), ("a/new", "1"), ("b", "1")]);
        assert_eq!(passed, ["a/changed", "a/new"]);
        assert_eq!(left_out, LeftOut { matched: vec![0b010].into(), checksum: Checksum::of_all([known[1]]) });
    }
}
