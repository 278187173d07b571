//! Bytes that were just read on behalf of a thread that must not wait.
//!
//! The page cache can't be relied on to pass them over: some file systems never say what it has.

use std::collections::HashMap;

use parking_lot::Mutex;

/// Several times what the longest fetch reads.
const GENERATION_LEN: usize = 16 << 20;
const ENTRY_COST: usize = 80;

/// A file's number, and an offset and a length in it. Bytes that readers can see never change.
pub(crate) type Stretch = (u64, u64, usize);

#[derive(Default)]
pub(crate) struct Fetched(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    newer: HashMap<Stretch, Box<[u8]>>,
    older: HashMap<Stretch, Box<[u8]>>,
    newer_len: usize,
}

impl Fetched {
    pub fn keep(&self, stretch: Stretch, bytes: Box<[u8]>) {
        let mut kept = self.0.lock();
        kept.newer_len += ENTRY_COST + bytes.len();
        kept.newer.insert(stretch, bytes);
        if kept.newer_len > GENERATION_LEN {
            drop(kept);
            self.age();
        }
    }

    pub fn read(&self, stretch: Stretch, into: &mut [u8]) -> Option<()> {
        let kept = self.0.lock();
        kept.newer.get(&stretch).or_else(|| kept.older.get(&stretch)).map(|bytes| into.copy_from_slice(bytes))
    }

    /// Drops what was kept before the last call.
    pub fn age(&self) {
        let mut kept = self.0.lock();
        let newer = std::mem::take(&mut kept.newer);
        let _oldest = std::mem::replace(&mut *kept, Generations { older: newer, ..Generations::default() });
        drop(kept);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stretch_outlasts_one_generation_but_not_two() {
        let (fetched, mut byte) = (Fetched::default(), [0]);
        fetched.keep((1, 5, 1), [7].into());
        let flood = |file| fetched.keep((file, 0, GENERATION_LEN), vec![0; GENERATION_LEN].into());
        flood(2);
        assert_eq!((fetched.read((1, 5, 1), &mut byte), byte), (Some(()), [7]));
        assert_eq!(fetched.read((2, 5, 1), &mut byte), None);
        flood(3);
        assert_eq!(fetched.read((1, 5, 1), &mut byte), None);
    }
}
