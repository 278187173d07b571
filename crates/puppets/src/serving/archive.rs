//! The one copy of the records. It is linearizable, so a wrong answer is the gateway's.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use ringkeep_core::{Boot, Id, Record, Span, Version, Write, Written};
use ringkeep_history::{Dataset, Key};
use rustc_hash::FxHashMap;

const SHARD_BITS: u32 = 10;
const PRELOADS_RUN: Boot = Boot(u64::MAX / 3);

/// A key's record, and how many writes led to it.
pub type State = (Option<Record>, u64);

#[derive(Default)]
struct Shard {
    written: BTreeMap<Id, State>,
    /// By their IDs, so that none is applied twice.
    results: FxHashMap<Version, Written>,
}

pub struct Archive {
    dataset: Dataset,
    has_sums: bool,
    /// By the low half of their IDs. Their records are made when they are read.
    preloaded: FxHashMap<u64, Key>,
    shards: Vec<Mutex<Shard>>,
}

fn shard_of(id: Id) -> usize {
    (id.0 >> (u128::BITS - SHARD_BITS)) as usize
}

impl Archive {
    pub fn new(dataset: Dataset, has_sums: bool) -> Archive {
        let id = |key| Id::of_key(dataset.name(key).as_bytes()).0 as u64;
        let preloaded = (0..dataset.keys).map(|key| (id(key), key)).collect();
        Archive {
            dataset,
            has_sums,
            preloaded,
            shards: (0..1 << SHARD_BITS).map(|_| Mutex::default()).collect(),
        }
    }

    fn summed(&self, record: Record) -> Record {
        if self.has_sums { record.with_sum() } else { record }
    }

    fn first_state(&self, id: Id) -> State {
        let record = self.preloaded.get(&(id.0 as u64)).and_then(|&key| {
            let (name, value) = (self.dataset.name(key), self.dataset.value(key, self.dataset.initial(key)?));
            Some(self.summed(Record::new(
                name.into(),
                value.into(),
                Version { boot: PRELOADS_RUN, serial: key },
            )))
        });
        (record, 0)
    }

    /// The load tool numbers its keys from the busiest down.
    pub fn is_among_busiest(&self, id: Id, count: u64) -> bool {
        self.preloaded.get(&(id.0 as u64)).is_some_and(|key| *key < count)
    }

    pub fn read(&self, id: Id) -> State {
        let written = self.shards[shard_of(id)].lock().written.get(&id).cloned();
        written.unwrap_or_else(|| self.first_state(id))
    }

    /// The first records of a span, of those that have been written. Also gives the next one's ID, if there is one.
    pub fn list(&self, span: Span, limit: usize, len_max: usize) -> (Vec<Record>, Option<Id>) {
        let (mut records, mut len) = (Vec::new(), 0);
        for shard in &self.shards[shard_of(span.first)..=shard_of(span.last)] {
            for (id, (record, _)) in shard.lock().written.range(span.range()) {
                if records.len() >= limit || len >= len_max {
                    return (records, Some(*id));
                }
                len += record.as_ref().map_or(0, |it| it.key.len() + it.value.len());
                records.extend(record.clone());
            }
        }
        (records, None)
    }

    /// The write's result, and whether this is its first copy.
    pub fn write(&self, id: Id, version: Version, write: &Write) -> (Written, bool) {
        let shard = &mut *self.shards[shard_of(id)].lock();
        if let Some(result) = shard.results.get(&version) {
            return (result.clone(), false);
        }
        let (record, count) = shard.written.entry(id).or_insert_with(|| self.first_state(id));
        let next =
            write.change.value().map(|it| self.summed(Record::new(write.key.clone(), it.clone(), version)));
        let previous = std::mem::replace(record, next);
        *count += 1;
        let result = Written {
            applied: true,
            version: record.as_ref().map(|it| it.version),
            existed: Some(previous.is_some()),
            previous: previous.filter(|_| write.wants_previous),
            edited: None,
        };
        shard.results.insert(version, result.clone());
        (result, true)
    }
}
