//! A quick hash of a value as memory has it. It may differ between builds and machines, so only one run may rely on it.

use std::hash::{Hash, Hasher};

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The most that XXH3 takes with its short code, which needs no setting up.
const GATHERED_MAX: usize = 240;

pub(crate) fn print_of(value: impl Hash, seed: u64) -> u64 {
    let mut printer = Printer { seed, gathered: [0; GATHERED_MAX], len: 0 };
    value.hash(&mut printer);
    printer.finish()
}

/// Short fields are hashed together, and long ones where they lie.
struct Printer {
    seed: u64,
    gathered: [u8; GATHERED_MAX],
    len: usize,
}

impl Hasher for Printer {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        if let Some(room) = self.gathered.get_mut(self.len..self.len + bytes.len()) {
            room.copy_from_slice(bytes);
            self.len += bytes.len();
        } else {
            (self.seed, self.len) = (xxh3_64_with_seed(bytes, self.finish()), 0);
        }
    }

    fn finish(&self) -> u64 {
        xxh3_64_with_seed(&self.gathered[..self.len], self.seed)
    }
}

#[test]
fn every_bit_of_every_field_counts_wherever_it_falls() {
    for len in [0, 1, 200, 223, 224, 225, 232, 233, 600] {
        let (fields, mut prints) = ([vec![0u8; 7], vec![0; len], vec![0; 9]], vec![]);
        prints.extend([print_of(&fields, 1), print_of(&fields, 2)]);
        for (field, bit) in (0..3).flat_map(|it| (0..8 * fields[it].len()).map(move |bit| (it, bit))) {
            let mut altered = fields.clone();
            altered[field][bit / 8] ^= 1 << (bit % 8);
            prints.push(print_of(&altered, 1));
        }
        assert_eq!(std::collections::BTreeSet::from_iter(&prints).len(), prints.len());
    }
}
