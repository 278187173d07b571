//! The last few records of keys that are read often. One that is also written often has moved on by the time that a reader knows which
//! version its reports prove.

use std::collections::VecDeque;
use std::time::Duration;

use crate::types::{Id, Recent, Record, Time, Version, ms};

const KEYS_MAX: usize = 16;
const VERSIONS_MAX: usize = 16;
/// For about so long after a write, some members may not have it.
const UNSETTLED: Duration = ms(150);

#[derive(Default)]
struct Key {
    /// The newest first.
    records: VecDeque<Record>,
    changed_at: Time,
    /// Who has been sent the newest.
    sent_to: Vec<Id>,
}

#[derive(Default)]
pub(super) struct Versions(Recent<Id, Key>);

impl Versions {
    /// Notes what a key holds now, and returns whether it has only just changed.
    pub fn note(&mut self, id: Id, record: &Record, now: Time) -> bool {
        let key = self.0.touch(id, KEYS_MAX, Key::default, |_| 1);
        if key.records.front().is_none_or(|newest| newest.version != record.version) {
            key.records.truncate(VERSIONS_MAX - 1);
            key.records.push_front(record.clone());
            key.changed_at = now;
            key.sent_to.clear();
        }
        key.records.len() > 1 && now - key.changed_at < UNSETTLED
    }

    /// Notes that a hub is to be sent the newest record, and returns whether it has been already. Its rounds overlap,
    /// so it can't yet say so.
    pub fn is_repeat(&mut self, id: Id, hub: Id, now: Time) -> bool {
        let key = self.0.touch(id, KEYS_MAX, Key::default, |_| 1);
        if now - key.changed_at > 2 * UNSETTLED {
            return false;
        }
        let is_repeat = key.sent_to.contains(&hub);
        key.sent_to.extend((!is_repeat).then_some(hub));
        is_repeat
    }

    pub fn get(&self, id: Id, version: Version) -> Option<Record> {
        self.0.peek(&id)?.records.iter().find(|record| record.version == version).cloned()
    }
}
