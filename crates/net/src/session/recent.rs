//! A bounded map that forgets what was used longest ago.

use std::time::Duration;

use ringkeep_core::prefetch;
use rustc_hash::FxHashMap;

/// Tenths of a second on a monotonic clock. Zero means never.
pub type Tick = u32;

pub const TICKS_A_SECOND: Tick = 10;

pub fn tick_at(age: Duration) -> Tick {
    1 + (age.as_millis() as u64 * u64::from(TICKS_A_SECOND) / 1000) as Tick
}

/// Values lie in one dense array, so that the hash table's spare room costs only an index each.
pub struct Recent<V> {
    index: FxHashMap<u64, u32>,
    entries: Vec<Entry<V>>,
    capacity: usize,
}

struct Entry<V> {
    key: u64,
    used: Tick,
    value: V,
}

impl<V> Recent<V> {
    pub fn new(capacity: usize) -> Recent<V> {
        Recent { index: FxHashMap::default(), entries: Vec::new(), capacity }
    }

    /// The value, and when it was last touched.
    pub fn peek(&self, key: u64) -> Option<(&V, Tick)> {
        self.index.get(&key).map(|&at| &self.entries[at as usize]).map(|entry| (&entry.value, entry.used))
    }

    pub fn touch(&mut self, key: u64, now: Tick) -> Option<&mut V> {
        let entry = &mut self.entries[*self.index.get(&key)? as usize];
        entry.used = now;
        Some(&mut entry.value)
    }

    pub fn insert(&mut self, key: u64, value: V, now: Tick) {
        let entry = Entry { key, used: now, value };
        if let Some(&at) = self.index.get(&key) {
            self.entries[at as usize] = entry;
        } else if self.entries.len() < self.capacity {
            self.index.insert(key, self.entries.len() as u32);
            self.entries.push(entry);
        } else {
            // The oldest of a few is nearly as good as the oldest of all, and needs no list.
            let sample = (0..8).map(|_| fastrand::usize(..self.entries.len()));
            let at = sample.min_by_key(|&at| self.entries[at].used).expect("the sample is not empty");
            self.index.remove(&std::mem::replace(&mut self.entries[at], entry).key);
            self.index.insert(key, at as u32);
        }
    }

    pub fn used_since(&self, since: Tick) -> impl Iterator<Item = &V> {
        self.entries.iter().filter(move |entry| entry.used >= since).map(|entry| &entry.value)
    }

    /// Brings entries into the processor's cache. In a loop this tight their misses overlap, as they don't in real work.
    pub fn warm(&self, keys: impl Iterator<Item = u64>) {
        keys.filter_map(|key| self.index.get(&key)).for_each(|at| prefetch(&self.entries[*at as usize]));
    }

    /// Forgets the rest, and gives their memory back.
    pub fn keep_since(&mut self, mut since: impl FnMut(&mut V) -> Tick) {
        let before = self.entries.len();
        self.entries.retain_mut(|entry| entry.used >= since(&mut entry.value));
        if self.entries.len() < before {
            self.entries.shrink_to(self.entries.len() * 9 / 8);
            self.index = self.entries.iter().zip(0..).map(|(entry, at)| (entry.key, at)).collect();
        }
    }

    pub fn clear(&mut self) {
        *self = Recent::new(self.capacity);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_strangers_leaves_the_entry_in_use() {
        let mut recent = Recent::new(1000);
        recent.insert(0, 0, 1);
        for key in 1..20_000 {
            recent.insert(key, key, key as Tick);
            assert_eq!(recent.peek(key), Some((&key, key as Tick)));
            assert!(recent.touch(0, key as Tick + 1).is_some());
        }
        assert_eq!((recent.entries.len(), recent.index.len()), (1000, 1000));
    }
}
