//! The records that have been read and not yet stored, and which of them may be sent now.
//!
//! A key has one write under way at a time, so that its last line wins whatever is retried.

use std::collections::hash_map::Entry as Slot;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::backup::Seen;
use crate::retry::backoff;

const HELD_BYTES_MAX: usize = 32 << 20;
/// How far reading may run ahead of the oldest record that is not stored.
const LEAD_MAX: u64 = 100_000;

/// A place in the input: how many records come before it, and a hash of them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub records: u64,
    pub hash: u64,
}

#[derive(Debug)]
pub struct Entry {
    pub key: Bytes,
    /// `None` deletes the key.
    pub value: Option<Bytes>,
    /// The line's own condition.
    pub seen: Option<Seen>,
    /// How the key was before the first try, if the line has no condition.
    pub found: Option<Seen>,
    pub line: u64,
    /// The place just before this record.
    pub mark: Mark,
    /// An interrupted run has stored it, so it is only compared with the ring.
    pub was_stored: bool,
    pub trouble: Trouble,
}

#[derive(Debug, Default)]
pub struct Trouble {
    failures: u32,
    since: Option<Instant>,
    /// Until when an earlier try may still land.
    doubt: Option<Instant>,
    /// Another client wrote the key between the read and the first try.
    is_contested: bool,
}

impl Entry {
    /// On a busy key every condition would fail, so that is written with none until a try is in doubt.
    pub fn condition(&self) -> Option<&Seen> {
        self.seen
            .as_ref()
            .or(self.found.as_ref().filter(|_| !self.trouble.is_contested || self.is_in_doubt()))
    }

    /// Whether an earlier try may have stored it.
    pub fn is_in_doubt(&self) -> bool {
        self.trouble.doubt.is_some()
    }

    pub fn len(&self) -> usize {
        self.key.len() + self.value.as_ref().map_or(0, Bytes::len)
    }
}

enum Timer {
    Retry(Box<Entry>),
    Release(Bytes),
}

#[derive(Default)]
pub struct Ledger {
    ready: VecDeque<Entry>,
    /// Each key with a write under way, and the newest line that waits for it.
    busy: HashMap<Bytes, Option<Box<Entry>>>,
    timers: BTreeMap<(Instant, u64), Timer>,
    unstored: BTreeSet<Mark>,
    held_bytes: usize,
    newest: u64,
    /// Until when any key may be written once more, by a copy of an answered write.
    common_doubt: Option<Instant>,
}

impl Ledger {
    pub fn handle_copies(&mut self, until: Option<Instant>) {
        self.common_doubt = self.common_doubt.max(until);
    }

    pub fn has_room(&self) -> bool {
        self.held_bytes < HELD_BYTES_MAX
            && self.oldest().is_none_or(|oldest| self.newest - oldest.records < LEAD_MAX)
    }

    fn oldest(&self) -> Option<Mark> {
        self.unstored.first().copied()
    }

    /// Every other record that was admitted is stored, or replaced by a line after it.
    pub fn unstored(&self) -> impl ExactSizeIterator<Item = Mark> {
        self.unstored.iter().copied()
    }

    pub fn ready(&self) -> usize {
        self.ready.len()
    }

    pub fn admit(&mut self, entry: Entry) {
        self.newest = entry.mark.records;
        self.held_bytes += entry.len();
        self.unstored.insert(entry.mark);
        match self.busy.entry(entry.key.clone()) {
            Slot::Vacant(slot) => {
                slot.insert(None);
                self.ready.push_back(entry);
            }
            Slot::Occupied(mut slot) => {
                if let Some(replaced) = slot.insert(Some(Box::new(entry))) {
                    self.forget(&replaced);
                }
            }
        }
    }

    /// At least one record if any is ready, and more while they fit.
    pub fn take(&mut self, records_max: usize, bytes_max: usize) -> Vec<Entry> {
        let mut bytes = 0;
        let fitting = self.ready.iter().take(records_max).take_while(|entry| {
            bytes += entry.len();
            bytes <= bytes_max
        });
        let count = fitting.count().max(1).min(self.ready.len());
        self.ready.drain(..count).collect()
    }

    pub fn handle_stored(&mut self, entry: &Entry, now: Instant) {
        self.forget(entry);
        match entry.trouble.doubt.max(self.common_doubt).filter(|&until| now < until) {
            Some(until) => {
                drop(self.timers.insert((until, entry.mark.records), Timer::Release(entry.key.clone())))
            }
            None => self.release(entry.key.clone()),
        }
    }

    /// Whether a copy of the entry that got no answer may have been applied.
    pub fn may_have_stored(&self, entry: &Entry) -> bool {
        entry.is_in_doubt() || self.common_doubt.is_some()
    }

    pub fn handle_contested(&mut self, mut entry: Entry) {
        entry.trouble.is_contested = true;
        self.ready.push_front(entry);
    }

    /// Schedules another try, and says how long the record has been failing.
    pub fn handle_failed(&mut self, mut entry: Entry, doubt: Option<Instant>, now: Instant) -> Duration {
        let trouble = &mut entry.trouble;
        let since = *trouble.since.get_or_insert(now);
        let due = now + backoff(trouble.failures);
        trouble.failures += 1;
        trouble.doubt = trouble.doubt.max(doubt);
        self.timers.insert((due, entry.mark.records), Timer::Retry(Box::new(entry)));
        now - since
    }

    pub fn handle_time(&mut self, now: Instant) {
        while let Some(timer) = self.timers.first_entry().filter(|timer| timer.key().0 <= now) {
            match timer.remove() {
                Timer::Retry(entry) => self.ready.push_front(*entry),
                Timer::Release(key) => self.release(key),
            }
        }
    }

    fn release(&mut self, key: Bytes) {
        if let Some(Some(next)) = self.busy.remove(&key) {
            self.busy.insert(next.key.clone(), None);
            self.ready.push_front(*next);
        }
    }

    fn forget(&mut self, entry: &Entry) {
        self.held_bytes -= entry.len();
        self.unstored.remove(&entry.mark);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DOUBT_TIME: Duration = Duration::from_secs(15);

    fn admit(ledger: &mut Ledger, number: u64, key: &'static str) {
        let mark = Mark { records: number, hash: 0 };
        ledger.admit(Entry {
            key: key.into(),
            value: None,
            seen: None,
            found: None,
            line: number,
            mark,
            was_stored: false,
            trouble: Trouble::default(),
        });
    }

    fn lines(batch: &[Entry]) -> Vec<u64> {
        batch.iter().map(|entry| entry.line).collect()
    }

    #[test]
    fn a_repeated_key_waits_and_only_its_last_line_is_sent() {
        let mut ledger = Ledger::default();
        (0..).zip(["a", "a", "b", "a"]).for_each(|(number, key)| admit(&mut ledger, number, key));
        let batch = ledger.take(10, 100);
        assert_eq!(lines(&batch), [0, 2]);
        batch.into_iter().for_each(|entry| ledger.handle_stored(&entry, Instant::now()));
        assert_eq!(ledger.oldest().map(|mark| mark.records), Some(3));
        assert_eq!(lines(&ledger.take(10, 100)), [3]);
    }

    #[test]
    fn a_later_line_outwaits_a_write_that_may_still_land() {
        let (mut ledger, start) = (Ledger::default(), Instant::now());
        admit(&mut ledger, 0, "a");
        let first = ledger.take(10, 100).remove(0);
        ledger.handle_failed(first, Some(start + DOUBT_TIME), start);
        ledger.handle_time(start + backoff(0));
        let retried = ledger.take(10, 100).remove(0);
        ledger.handle_stored(&retried, start + backoff(0));

        admit(&mut ledger, 1, "a");
        ledger.handle_time(start + DOUBT_TIME / 2);
        assert_eq!(ledger.ready(), 0);
        ledger.handle_time(start + DOUBT_TIME);
        assert_eq!(lines(&ledger.take(10, 100)), [1]);
    }

    #[test]
    fn one_stuck_record_holds_the_resume_point_and_bounds_the_lead() {
        let mut ledger = Ledger::default();
        admit(&mut ledger, 7, "stuck");
        assert!(ledger.has_room());
        admit(&mut ledger, 7 + LEAD_MAX, "later");
        let later = ledger.take(10, 100).remove(1);
        ledger.handle_stored(&later, Instant::now());
        assert_eq!(ledger.oldest().map(|mark| mark.records), Some(7));
        assert!(!ledger.has_room());
    }
}
