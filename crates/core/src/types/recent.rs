//! A cache that keeps what was used lately, within a budget.

use std::hash::Hash;

use rustc_hash::FxHashMap;

/// Two generations: when the newer has spent the budget, the older is dropped whole.
#[derive(Clone)]
pub(crate) struct Recent<K, V> {
    newer: FxHashMap<K, V>,
    older: FxHashMap<K, V>,
    spent: usize,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Recent { newer: FxHashMap::default(), older: FxHashMap::default(), spent: 0 }
    }
}

impl<K: Hash + Eq, V> Recent<K, V> {
    pub fn peek(&self, key: &K) -> Option<&V> {
        self.newer.get(key).or_else(|| self.older.get(key))
    }

    /// A key's value, if it will outlast the next ageing.
    pub fn fresh(&self, key: &K) -> Option<&V> {
        self.newer.get(key)
    }

    /// The newer generation first.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.newer.iter().chain(&self.older)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.newer.values_mut().chain(self.older.values_mut())
    }

    /// The value under a key, made if need be, and kept for another generation at the `cost` that it has now.
    pub fn touch(
        &mut self,
        key: K,
        budget: usize,
        make: impl FnOnce() -> V,
        cost: impl FnOnce(&V) -> usize,
    ) -> &mut V {
        if self.spent >= budget {
            self.age();
        }
        self.newer.entry(key).or_insert_with_key(|key| {
            let value = self.older.remove(key).unwrap_or_else(make);
            self.spent += cost(&value);
            value
        })
    }

    /// As [`Recent::touch`], but it makes nothing.
    pub fn keep(&mut self, key: K, budget: usize, cost: impl FnOnce(&V) -> usize) -> Option<&V> {
        if self.newer.contains_key(&key) {
            return self.newer.get(&key);
        }
        let value = self.older.remove(&key)?;
        Some(self.touch(key, budget, || value, cost))
    }

    /// Drops what has not been used since the last call.
    pub fn age(&mut self) {
        self.older = std::mem::take(&mut self.newer);
        self.spent = 0;
    }

    /// Gives back the `cost` that [`Recent::touch`] took.
    pub fn remove(&mut self, key: &K, cost: impl FnOnce(&V) -> usize) {
        match self.newer.remove(key) {
            Some(value) => self.spent -= cost(&value),
            None => drop(self.older.remove(key)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replacing_one_key_again_and_again_evicts_no_other() {
        let mut cache = Recent::<u8, ()>::default();
        cache.touch(0, 4, || (), |()| 1);
        for _ in 0..20 {
            cache.touch(1, 4, || (), |()| 1);
            cache.remove(&1, |()| 1);
        }
        assert_eq!((cache.peek(&0), cache.peek(&1)), (Some(&()), None));
    }

    #[test]
    fn what_goes_unused_for_a_whole_generation_is_dropped() {
        let mut cache = Recent::<u8, ()>::default();
        cache.touch(0, 4, || (), |()| 1);
        cache.touch(1, 4, || (), |()| 1);
        cache.age();
        cache.touch(1, 4, || unreachable!("it is cached"), |()| 1);
        cache.age();
        assert_eq!((cache.peek(&0), cache.peek(&1)), (None, Some(&())));
    }
}
