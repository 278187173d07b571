//! A short memory of messages, to drop their copies.

use std::hash::{BuildHasher, Hash};

use rustc_hash::{FxBuildHasher, FxHashSet};

const GENERATION_LEN: usize = 4096;

#[derive(Clone, Default)]
pub(super) struct Seen {
    recent: FxHashSet<u64>,
    older: FxHashSet<u64>,
}

impl Seen {
    /// Notes a message, and says whether it is the first of its kind.
    pub fn is_new(&mut self, message: impl Hash) -> bool {
        if self.recent.len() >= GENERATION_LEN {
            self.age();
        }
        let hash = FxBuildHasher.hash_one(message);
        !self.older.contains(&hash) && self.recent.insert(hash)
    }

    /// A message is forgotten the second time that this is called.
    pub fn age(&mut self) {
        self.older = std::mem::take(&mut self.recent);
    }
}
