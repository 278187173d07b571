//! When this node heard that each key was erased. A value from before then is refused, whoever brings it and however late.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::pace::RealTime;
use crate::types::{Id, MAX_AGE_MAX};

/// Past this, the older half is dropped.
const KEYS_MAX: usize = 1 << 17;

#[derive(Clone, Default)]
pub(crate) struct ErasedKeys(Arc<FxHashMap<Id, RealTime>>);

impl ErasedKeys {
    pub fn note(&mut self, ids: &[Id], now: RealTime) {
        let heard = Arc::make_mut(&mut self.0);
        if heard.len() + ids.len() > KEYS_MAX {
            let mut all = Vec::from_iter(std::mem::take(heard));
            all.sort_unstable_by_key(|(id, at)| (*at, *id));
            heard.extend(all.split_off(all.len() / 2));
        }
        heard.extend(ids.iter().map(|id| (*id, now)));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a value that was read so long ago may be an erased one.
    pub fn bars(&self, id: Id, age: Duration, now: RealTime) -> bool {
        self.0.get(&id).is_some_and(|heard| now - *heard <= age)
    }

    /// No value is taken that is older.
    pub fn tidy(&mut self, now: RealTime) {
        if !self.is_empty() {
            let recent = self.0.iter().filter(|(_, heard)| now - **heard <= MAX_AGE_MAX);
            self.0 = Arc::new(recent.map(|(id, heard)| (*id, *heard)).collect());
        }
    }
}
