//! The keys and values of one run. All follow from its seed, so no value is ever stored to be compared.

use std::io::Write as _;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

/// Keys below [`Dataset::keys`] are preloaded. All others start absent.
pub type Key = u64;

/// Tells one write of a key from every other. It is the first eight bytes of the value.
pub type WriteId = u64;

/// The write that preloading makes.
pub const PRELOADED: WriteId = 0;

pub const VALUE_LEN_MIN: usize = 10;
pub const VALUE_LEN_MAX: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dataset {
    pub seed: u64,
    pub keys: u64,
    /// From [`VALUE_LEN_MIN`] to [`VALUE_LEN_MAX`].
    pub value_len_min: usize,
    pub value_len_max: usize,
}

impl Dataset {
    /// Catalog records, of 200 to 800 bytes.
    pub fn new(seed: u64, keys: u64) -> Dataset {
        Dataset { seed, keys, value_len_min: 200, value_len_max: 800 }
    }

    pub fn with_value_len(self, len: usize) -> Dataset {
        Dataset { value_len_min: len, value_len_max: len, ..self }
    }

    /// What a key holds once preloading is done.
    pub fn initial(&self, key: Key) -> Option<WriteId> {
        (key < self.keys).then_some(PRELOADED)
    }

    /// The key as the ring sees it. It needs no escaping in a URL.
    pub fn name(&self, key: Key) -> String {
        format!("{:x}-{key}", self.seed)
    }

    pub fn value(&self, key: Key, write: WriteId) -> Vec<u8> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(mix(&[self.seed, key, write]));
        let mut value = vec![0; rng.random_range(self.value_len_min..=self.value_len_max)];
        rng.fill_bytes(&mut value);
        value.as_mut_slice().write_all(&write.to_be_bytes()).expect("values have room for an ID");
        value
    }

    /// The write that made a value, if its length and every byte are right for this key.
    pub fn identify(&self, key: Key, value: &[u8]) -> Option<WriteId> {
        let write = WriteId::from_be_bytes(*value.first_chunk()?);
        (self.value(key, write) == value).then_some(write)
    }
}

/// One seed from several numbers.
pub fn mix(parts: &[u64]) -> u64 {
    parts.iter().fold(0, |seed, part| Xoshiro256PlusPlus::seed_from_u64(seed ^ part).next_u64())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_change_to_a_value_is_seen() {
        let dataset = Dataset::new(7, 100);
        let value = dataset.value(5, 99);
        assert_eq!(dataset.identify(5, &value), Some(99));
        assert_eq!(dataset.identify(6, &value), None);
        assert_eq!(Dataset::new(8, 100).identify(5, &value), None);
        for at in 0..value.len() {
            let mut damaged = value.clone();
            damaged[at] ^= 1;
            assert_eq!(dataset.identify(5, &damaged), None);
            assert_eq!(dataset.identify(5, &value[..at]), None);
        }
    }

    #[test]
    fn the_smallest_and_largest_values_are_identified() {
        for len in [VALUE_LEN_MIN, VALUE_LEN_MAX] {
            let dataset = Dataset::new(7, 100).with_value_len(len);
            let value = dataset.value(1, 2);
            assert_eq!((value.len(), dataset.identify(1, &value)), (len, Some(2)));
        }
    }
}
