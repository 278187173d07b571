//! Cryptographic hashes of a record, by which its bytes are told from any others.

use std::hash::{Hash, Hasher};

use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};
use sha2::{Digest, Sha256};

use crate::types::{Boot, Id, Page, Record, Version, codec, kept, print_of};

/// A shorter value is hashed again in little more time than two prints take.
const VETTED_LEN_MIN: usize = 1 << 10;

/// The first half of the SHA-256 of what a reader sees: a record's version, kind, key and value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Sum(ByteArray<16>);

/// A print of a record and its sum, from when they were seen to match. While it fits, they need not be hashed again.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct Vetted(u64);

impl Vetted {
    fn of(bytes_print: u64, sum: Sum) -> Vetted {
        Vetted(xxhash_rust::xxh3::xxh3_64_with_seed(&*sum.0, bytes_print))
    }
}

/// It is no part of the record.
impl PartialEq for Vetted {
    fn eq(&self, _: &Vetted) -> bool {
        true
    }
}

impl Hash for Vetted {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

fn half_of(hasher: Sha256) -> u128 {
    Id::from_prefix(&hasher.finalize().into()).0
}

impl Sum {
    /// Of any items, in their order. Unlike a digest that is added up, it can't be steered.
    pub(crate) fn of_all<T: AsRef<[u8]>>(items: impl IntoIterator<Item = T>) -> Sum {
        let hasher = items.into_iter().fold(Sha256::new(), Sha256::chain_update);
        Sum(half_of(hasher).to_be_bytes().into())
    }

    pub(crate) fn of_page(page: &Page) -> Sum {
        Sum::of_all([codec::encode(page)])
    }

    pub(crate) fn bits(self) -> u128 {
        u128::from_be_bytes(*self.0)
    }
}

fn name_from(bits: u128) -> Version {
    Version { boot: Boot((bits >> 64) as u64), serial: bits as u64 }
}

impl Record {
    fn hash_bytes(&self) -> Sum {
        let hasher = Sha256::new_with_prefix(self.version.bits().to_be_bytes())
            .chain_update([self.kind as u8])
            .chain_update((self.key.len() as u64).to_be_bytes())
            .chain_update(&self.key)
            .chain_update(&self.value);
        Sum(half_of(hasher).to_be_bytes().into())
    }

    /// The one that it carries, if any. That was checked when it was decoded.
    pub fn sum(&self) -> Sum {
        self.sum.unwrap_or_else(|| self.hash_bytes())
    }

    fn print_bytes(&self) -> Option<u64> {
        (self.value.len() >= VETTED_LEN_MIN)
            .then(|| print_of((self.version, self.kind, &self.key, &self.value), 0))
    }

    /// The print comes first, so that it is never of bytes that changed once they were hashed.
    fn print_and_hash(&self) -> (Vetted, Sum) {
        let (print, sum) = (self.print_bytes(), self.hash_bytes());
        (print.map_or_else(Vetted::default, |print| Vetted::of(print, sum)), sum)
    }

    pub fn with_sum(self) -> Record {
        if self.sum.is_some() {
            return self;
        }
        let (vetted, sum) = self.print_and_hash();
        Record { sum: Some(sum), vetted, ..self }
    }

    /// As [`Record::is_sound`], which is quick afterwards.
    pub(super) fn vet(&mut self) -> bool {
        let Some(carried) = self.sum else { return true };
        let (vetted, sum) = self.print_and_hash();
        self.vetted = vetted;
        sum == carried
    }

    /// Whether its bytes are still those of the sum that it carries.
    pub fn is_sound(&self) -> bool {
        let is_vetted =
            |sum| self.print_bytes().is_some_and(|print| Vetted::of(print, sum).0 == self.vetted.0);
        self.sum.is_none_or(|sum| is_vetted(sum) || sum == self.hash_bytes())
    }

    /// A quick hash for one run's memory. It leaves the sum out, which a record may gain there.
    pub fn print(&self, seed: u64) -> u64 {
        self.print_with((), seed)
    }

    /// The same, of it and something more.
    pub(crate) fn print_with(&self, more: impl Hash, seed: u64) -> u64 {
        print_of((more, self.version, self.kind, &self.trail, &self.key, &self.value), seed)
    }

    /// What the index adds up. It covers the sum, and all of the trail that outlasts its notes.
    pub fn full_name(&self) -> Version {
        let mut hasher = Sha256::new_with_prefix(*self.sum().0);
        if let Some(trail) = &self.trail {
            hasher.update(trail.lasting_words().map(u64::to_be_bytes).as_flattened());
            if let Some(seconds) = trail.time_doubt {
                hasher.update([2]);
                hasher.update(seconds.to_be_bytes());
            }
            if let Some(writer) = &trail.writer {
                hasher.update([1]);
                hasher.update(writer.as_bytes());
            }
        }
        name_from(half_of(hasher))
    }

    /// What members compare from the switch on, in place of [`Record::name`]. It covers the notes too, so it changes
    /// when a trail is trimmed.
    pub fn exact_name(&self) -> Version {
        let trail = self.trail.as_ref().filter(|_| kept("an-exact-name-covers-the-notes"));
        let notes = codec::encode(&trail.map(|trail| trail.passing_fields()));
        name_from(Sum::of_all([&self.full_name().bits().to_be_bytes()[..], &notes]).bits())
    }

    pub fn name_in(&self, full: bool) -> Version {
        if full { self.exact_name() } else { self.name() }
    }

    pub fn is_called(&self, name: Version) -> bool {
        self.name() == name || self.exact_name() == name
    }

    pub fn hashes(&self) -> Hashes {
        let (salt, is_grave) = (self.trail.as_ref().map(|trail| trail.salt), self.is_grave());
        Hashes { version: self.version, salt, is_grave, sum: self.sum(), full_name: self.full_name() }
    }

    /// Whether one of two records of a key has been altered since it was written.
    pub fn is_at_odds_with(&self, other: &Record) -> bool {
        let salt = |record: &Record| record.trail.as_ref().map(|trail| trail.salt);
        if self.version != other.version && (salt(self).is_none() || salt(self) != salt(other)) {
            return false;
        }
        let (own, theirs) = (self.hashes(), other.hashes());
        if !own.has_history_of(&theirs) {
            return own.has_version_of(&theirs) && own.sum != theirs.sum;
        }
        let is_trimmed_from = |one: &Record, other: &Record| one.trail == other.without_notes().trail;
        own != theirs
            || self.exact_name() != other.exact_name()
                && !is_trimmed_from(self, other)
                && !is_trimmed_from(other, self)
    }
}

/// What shows whether copies of a key's record should be the same, and whether they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Hashes {
    #[n(0)] version: Version,
    #[n(1)] salt: Option<u64>,
    #[n(2)] is_grave: bool,
    #[n(3)] pub sum: Sum,
    #[n(4)] full_name: Version,
}

impl Hashes {
    /// Whether the same writes led to both.
    pub fn has_history_of(&self, other: &Hashes) -> bool {
        self.salt == other.salt && (self.salt.is_some() || self.version == other.version)
    }

    /// Whether they must have one sum. A grave's version is that of a write which another orderer may have applied.
    pub fn has_version_of(&self, other: &Hashes) -> bool {
        self.has_history_of(other) || self.version == other.version && !self.is_grave && !other.is_grave
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::codec::{self, Shared};
    use crate::types::{RecordKind, Tick, Trail};

    fn record() -> Record {
        let mut trail = Trail::above(Tick(3));
        trail.note_change(Tick(20_005), Tick(5), Some("ann".into()), true);
        trail.salt = 7;
        let record = Record::new("key".into(), "value".into(), Version { boot: Boot(1), serial: 2 });
        Record { trail: Some(Shared::new(trail)), ..record }
    }

    fn long_record() -> Record {
        Record { value: "v".repeat(2 * VETTED_LEN_MIN).into(), ..record() }
    }

    #[test]
    fn both_hashes_are_part_of_the_format() {
        assert_eq!(hex::encode(*record().sum().0), "4e7def4b58b28c4fb743342d8cfe83ad");
        assert_eq!(record().full_name().to_string(), "678efde9bdb07423d575e2e0b3a592fe");
    }

    #[test]
    fn a_long_record_is_hashed_when_it_is_summed_or_decoded_and_only_printed_after_that() {
        let (summed, other_sum) = (long_record().with_sum(), Sum::of_all(["other"]));
        for sound in [codec::decode(&codec::encode(&summed)).unwrap(), summed] {
            assert_eq!(sound.vetted.0, Vetted::of(sound.print_bytes().unwrap(), sound.sum()).0);
            assert!(Record { vetted: Vetted::default(), ..sound.clone() }.is_sound());
            let wrong = Record { sum: Some(other_sum), ..sound };
            assert!(!wrong.is_sound());
            // Only a record that is not hashed again could pass by a false print.
            assert!(
                Record { vetted: Vetted::of(wrong.print_bytes().unwrap(), other_sum), ..wrong }.is_sound()
            );
        }
    }

    #[test]
    fn a_record_that_has_left_its_sum_does_not_decode() {
        let changes: [fn(&mut Record); 5] = [
            |it| it.value = [b"V", &it.value[1..]].concat().into(),
            |it| it.key = "Key".into(),
            |it| (it.key, it.value) = ("keyv".into(), it.value.slice(1..)),
            |it| it.version.serial += 1,
            |it| it.kind = RecordKind::Set,
        ];
        for (change, sound) in changes.into_iter().flat_map(|it| [(it, record()), (it, long_record())]) {
            let sound = sound.with_sum();
            assert_eq!(codec::decode(&codec::encode(&sound)), Some(sound.clone()));
            let mut altered = sound.clone();
            change(&mut altered);
            assert!(!altered.is_sound() && !altered.vet() && !altered.is_sound());
            assert_eq!(codec::decode::<Record>(&codec::encode(&altered)), None);
            assert!(sound.is_at_odds_with(&Record { sum: None, ..altered }));
        }
    }
}
