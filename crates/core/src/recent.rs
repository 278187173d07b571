//! A cache that keeps what was used lately, within a budget.

use std::hash::Hash;

use rustc_hash::FxHashMap;

/// Two generations: when the newer has spent the budget, the older is dropped whole.
pub(crate) struct Recent<K, V> {
    newer: FxHashMap<K, V>,
    older: FxHashMap<K, V>,
    spent: usize,
    budget: usize,
}

impl<K: Hash + Eq, V> Recent<K, V> {
    pub fn new(budget: usize) -> Self {
        Recent { newer: FxHashMap::default(), older: FxHashMap::default(), spent: 0, budget }
    }

    pub fn peek(&self, key: &K) -> Option<&V> {
        self.newer.get(key).or_else(|| self.older.get(key))
    }

    /// The value under a key, made if need be, and kept for another generation at the `cost` that it has now.
    pub fn touch(&mut self, key: K, make: impl FnOnce() -> V, cost: impl FnOnce(&V) -> usize) -> &mut V {
        if self.spent >= self.budget {
            self.older = std::mem::take(&mut self.newer);
            self.spent = 0;
        }
        self.newer.entry(key).or_insert_with_key(|key| {
            let value = self.older.remove(key).unwrap_or_else(make);
            self.spent += cost(&value);
            value
        })
    }

    pub fn remove(&mut self, key: &K) {
        self.newer.remove(key);
        self.older.remove(key);
    }
}
