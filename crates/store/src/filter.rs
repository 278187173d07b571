//! A Bloom filter that keeps all of a key's bits in one word, so that asking costs one cache miss.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::key::Key;

/// Two bytes a key, for about 0.5% of false hits.
const KEYS_A_WORD: usize = 4;
const BITS_A_KEY: u32 = 5;

/// A key's place in any filter. It is part of the disk format.
#[derive(Clone, Copy)]
pub struct Probe(u64);

impl Probe {
    pub fn of(key: Key) -> Probe {
        Probe(xxh3_64_with_seed(&key.id().to_le_bytes(), key.kind().into()))
    }

    fn word(self, words: usize) -> usize {
        (((self.0 >> 32) * words as u64) >> 32) as usize
    }

    fn bits(self) -> u64 {
        (0..BITS_A_KEY).fold(0, |bits, nth| bits | 1 << (self.0 >> (6 * nth) & 63))
    }
}

pub struct Filter(pub Box<[u64]>);

impl Filter {
    pub fn for_keys(count: usize) -> Filter {
        Filter(vec![0; count / KEYS_A_WORD + 1].into())
    }

    pub fn insert(&mut self, probe: Probe) {
        self.0[probe.word(self.0.len())] |= probe.bits();
    }

    pub fn may_hold(&self, probe: Probe) -> bool {
        !self.0[probe.word(self.0.len())] & probe.bits() == 0
    }
}
