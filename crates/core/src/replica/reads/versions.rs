//! Keys that are read often and written too. For a moment after each write their members differ, and a far reader
//! has no time to ask twice.
//!
//! If writes are seldom, a member that one overtakes reports again, and all soon agree on it. If they come ever faster
//! than that, members send their records unasked, and keep the last few for readers whose proofs name one.

use std::collections::VecDeque;
use std::time::Duration;

use crate::types::{Contact, Id, Recent, Record, Time, Version, ms};
use crate::wire::Read;

const KEYS_MAX: usize = 16;
const VERSIONS_MAX: usize = 16;
/// For about so long after one member has a write, another may not.
const UNSETTLED: Duration = ms(100);
/// About the longest round trip. A reader has what it was sent before that.
const LATELY: Duration = ms(300);
/// So many writes lately leave the members no moment of agreement.
const RESTLESS_WRITES: usize = 3;

#[derive(Default)]
struct Key {
    /// The newest first, each with when it was first read.
    records: VecDeque<(Record, Time)>,
    /// Who has been sent the newest.
    sent_to: Vec<Id>,
    /// The latest reads by far readers, the oldest first.
    far_reads: VecDeque<(Time, Contact, Read)>,
}

impl Key {
    fn has_changed(&self, times: usize, now: Time) -> bool {
        self.records.get(times - 1).is_some_and(|(_, at)| now - *at <= LATELY)
    }
}

#[derive(Default)]
pub(super) struct Versions(Recent<Id, Key>);

impl Versions {
    fn touch(&mut self, id: Id) -> &mut Key {
        self.0.touch(id, KEYS_MAX, Key::default, |_| 1)
    }

    /// Notes a read and what it found. Returns whether the key is restless.
    pub fn note(&mut self, reader: &Contact, read: Read, record: Option<&Record>, now: Time) -> bool {
        let key = self.touch(read.id);
        if let Some(record) = record
            && key.records.front().is_none_or(|(newest, _)| newest.version != record.version)
        {
            key.records.truncate(VERSIONS_MAX - 1);
            key.records.push_front((record.clone(), now));
            key.sent_to.clear();
        }
        let is_restless = key.has_changed(RESTLESS_WRITES, now);
        while key.far_reads.pop_front_if(|(at, ..)| now - *at > LATELY).is_some() {}
        if read.is_far {
            // A reader's earlier gets hear its later ones' reports.
            key.far_reads.retain(|(_, other, _)| other != reader);
            key.far_reads.push_back((now, *reader, read));
        }
        is_restless
    }

    /// The far readers that may have found this write at other members, and here the one before it. Those of a
    /// restless key may have found any of the next few, so their second reports wait for all of those.
    pub fn note_write(&mut self, id: Id, now: Time) -> Vec<(Contact, Read)> {
        if self.0.peek(&id).is_none_or(|key| key.far_reads.is_empty()) {
            return Vec::new();
        }
        let key = self.touch(id);
        let ages =
            if key.has_changed(RESTLESS_WRITES, now) { UNSETTLED..LATELY } else { Duration::ZERO..UNSETTLED };
        let due = key.far_reads.partition_point(|(at, ..)| now - *at >= ages.start);
        let reads = key.far_reads.drain(..due).filter(|(at, ..)| now - *at <= ages.end);
        reads.map(|(_, reader, read)| (reader, read)).collect()
    }

    /// Notes that a hub is to be sent the newest record, and returns whether it has been already. Its rounds overlap,
    /// so it can't yet say so.
    pub fn is_repeat(&mut self, id: Id, hub: Id, now: Time) -> bool {
        let key = self.touch(id);
        if !key.has_changed(1, now) {
            return false;
        }
        let is_repeat = key.sent_to.contains(&hub);
        key.sent_to.extend((!is_repeat).then_some(hub));
        is_repeat
    }

    pub fn get(&self, id: Id, version: Version) -> Option<Record> {
        self.0.peek(&id)?.records.iter().map(|(record, _)| record).find(|it| it.version == version).cloned()
    }
}
