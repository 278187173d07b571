//! The records that have been read and not yet stored, and which of them may be sent now.
//!
//! A key has one write under way at a time, so that its last line wins whatever is retried.

use std::collections::hash_map::Entry as Slot;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use ringkeep_core::Members;
use ringkeep_json::{FeedPlace, Value};
use serde::{Deserialize, Serialize};

use crate::backup::Seen;
use crate::http::Since;
use crate::retry::backoff;

const HELD_BYTES_MAX: usize = 48 << 20;
/// How far reading may run ahead of the oldest record that is not stored.
const LEAD_MAX: u64 = 1_000_000;
const FOLDED_BYTES_MAX: usize = 16 << 10;

/// A place in the input: how many records come before it, and a hash of them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Mark {
    #[n(0)] pub records: u64,
    #[n(1)] pub hash: u64,
}

#[derive(Debug)]
pub struct Entry {
    pub key: Bytes,
    /// `None` deletes the key.
    pub value: Option<Value>,
    /// The line's own condition.
    pub seen: Option<Seen>,
    /// It counts only beside that.
    pub unwritten_since: Option<FeedPlace>,
    pub line: u64,
    /// The place just before this record, in the order of sending.
    pub mark: Mark,
    /// An interrupted run has stored it, so it is only compared with the ring.
    pub was_stored: bool,
    /// An interrupted run may have stored it, and `seen` keeps it from undoing what came after.
    pub is_in_doubt: bool,
    /// No run has sent it, but its key has changed since an earlier line. It is compared as if it were stored.
    pub is_held_back: bool,
    pub trouble: Trouble,
}

#[derive(Debug, Default)]
pub struct Trouble {
    failures: u32,
    since: Option<Instant>,
    /// When the first try that may have stored it was sent. That had its idempotency key.
    pub first_try: Option<Since>,
    /// Its range keeps no trails.
    pub goes_without_key: bool,
}

impl Entry {
    /// Only those of one kind share a request.
    pub fn kind(&self) -> [bool; 4] {
        let Trouble { first_try, goes_without_key, .. } = self.trouble;
        [self.was_stored, self.value.is_some() && !self.was_stored, first_try.is_some(), goes_without_key]
    }

    /// Whether a later line of its key makes it needless. One that may be left out replaces no write, and only the
    /// last that an interrupted run has sent shows whether the key was edited since.
    fn gives_way_to(&self, later: &Entry) -> bool {
        let is_surely_stored = |it: &Entry| it.was_stored && !it.is_in_doubt && it.seen.is_none();
        let is_unsent = |it: &Entry| !it.was_stored && !it.is_in_doubt;
        is_surely_stored(later) || is_unsent(self) && is_unsent(later) && later.seen.is_none()
    }

    /// What it adds to a set.
    pub fn members(&self) -> Vec<&[u8]> {
        match &self.value {
            Some(set) if set.is_set => Members::within(&set.bytes),
            value => value.iter().map(|value| &value.bytes[..]).collect(),
        }
    }

    pub fn len(&self) -> usize {
        self.key.len() + self.value.as_ref().map_or(0, |value| value.bytes.len())
    }
}

#[derive(Default)]
pub struct Ledger {
    ready: VecDeque<Entry>,
    /// Each key with a write under way, and the lines that wait for it.
    busy: HashMap<Bytes, VecDeque<Entry>>,
    /// Whether a key's lines add up.
    collects: bool,
    /// The lines that the entry at a mark has taken in or replaced. They are done only when it is.
    folded: BTreeMap<Mark, Vec<Mark>>,
    retries: BTreeMap<(Instant, u64), Entry>,
    unstored: BTreeSet<Mark>,
    held_bytes: usize,
    newest: u64,
    /// The first place that the checkpoint does not yet allow to be sent.
    pub barrier: Option<u64>,
}

impl Ledger {
    pub fn new(collects: bool) -> Ledger {
        Ledger { collects, ..Ledger::default() }
    }

    pub fn has_room(&self) -> bool {
        self.held_bytes < HELD_BYTES_MAX
            && self.oldest().is_none_or(|oldest| self.newest - oldest.records < LEAD_MAX)
    }

    fn oldest(&self) -> Option<Mark> {
        self.unstored.first().copied()
    }

    /// Every other record that was admitted is stored, or replaced by a later line that is.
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
                slot.insert(VecDeque::new());
                self.ready.push_back(entry);
            }
            Slot::Occupied(mut slot) => {
                let gives_way = |earlier: &mut Entry| !self.collects && earlier.gives_way_to(&entry);
                let replaced = Vec::from_iter(std::iter::from_fn(|| slot.get_mut().pop_back_if(gives_way)));
                for earlier in replaced {
                    self.held_bytes -= earlier.len();
                    let mut marks = self.folded.remove(&earlier.mark).unwrap_or_default();
                    marks.push(earlier.mark);
                    marks.extend(self.folded.remove(&entry.mark).into_iter().flatten());
                    self.folded.insert(entry.mark, marks);
                }
                slot.get_mut().push_back(entry);
            }
        }
    }

    fn may_send(&self, entry: &Entry) -> bool {
        self.barrier.is_none_or(|barrier| entry.mark.records < barrier)
    }

    pub fn may_send_next(&self) -> bool {
        self.ready.front().is_some_and(|entry| self.may_send(entry))
    }

    /// Whether the barrier should be moved now, so that sending never waits for that.
    pub fn nears_barrier(&self) -> bool {
        let beyond = self.barrier.map_or(0, |barrier| (self.newest + 1).saturating_sub(barrier));
        2 * beyond > self.ready.len() as u64 || !self.ready.is_empty() && !self.may_send_next()
    }

    /// The next record, and more while they fit.
    pub fn take(&mut self, records_max: usize, bytes_max: usize) -> Vec<Entry> {
        let mut bytes = 0;
        let fitting = self.ready.iter().take(records_max).take_while(|entry| {
            bytes += entry.len();
            bytes <= bytes_max && self.may_send(entry)
        });
        let count = fitting.count().max(1).min(self.ready.len());
        self.ready.drain(..count).collect()
    }

    /// How many later lines go with this one.
    pub fn folded_into(&self, entry: &Entry) -> u64 {
        self.folded.get(&entry.mark).map_or(0, |marks| marks.len() as u64)
    }

    /// Any other try of it is void, so its key's next line may go.
    pub fn handle_stored(&mut self, entry: &Entry) {
        self.forget(entry);
        let mut waiting = self.busy.remove(&entry.key).unwrap_or_default();
        let Some(mut next) = waiting.pop_front() else { return };
        if self.collects {
            self.fold(&mut next, &mut waiting);
        }
        self.busy.insert(next.key.clone(), waiting);
        self.ready.push_front(next);
    }

    /// Makes one addition of many, or a popular key would take a round trip for each line.
    fn fold(&mut self, first: &mut Entry, waiting: &mut VecDeque<Entry>) {
        let mut len = first.len();
        let fitting = waiting.iter().take_while(|entry| {
            len += entry.len();
            len <= FOLDED_BYTES_MAX && entry.was_stored == first.was_stored
        });
        let count = fitting.count();
        if count == 0 {
            return;
        }
        let rest = Vec::from_iter(waiting.drain(..count));
        let all = || rest.iter().chain([&*first]);
        self.held_bytes -= all().map(Entry::len).sum::<usize>();
        let Members(bytes) = Members::new(all().flat_map(Entry::members));
        first.value = Some(Value { bytes, is_set: true });
        self.held_bytes += first.len();
        self.folded.insert(first.mark, rest.iter().map(|entry| entry.mark).collect());
    }

    /// Schedules another try, and says how long the record has been failing.
    pub fn handle_failed(&mut self, mut entry: Entry, now: Instant) -> Duration {
        let trouble = &mut entry.trouble;
        let since = *trouble.since.get_or_insert(now);
        let due = now + backoff(trouble.failures);
        trouble.failures += 1;
        self.retries.insert((due, entry.mark.records), entry);
        now - since
    }

    pub fn handle_time(&mut self, now: Instant) {
        while let Some(retry) = self.retries.first_entry().filter(|retry| retry.key().0 <= now) {
            self.ready.push_front(retry.remove());
        }
    }

    fn forget(&mut self, entry: &Entry) {
        self.held_bytes -= entry.len();
        for mark in self.folded.remove(&entry.mark).into_iter().flatten().chain([entry.mark]) {
            self.unstored.remove(&mark);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit(ledger: &mut Ledger, number: u64, key: &'static str) {
        let mark = Mark { records: number, hash: 0 };
        ledger.admit(Entry {
            key: key.into(),
            value: None,
            seen: None,
            unwritten_since: None,
            line: number,
            mark,
            was_stored: false,
            is_in_doubt: false,
            is_held_back: false,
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
        batch.into_iter().for_each(|entry| ledger.handle_stored(&entry));
        assert_eq!(Vec::from_iter(ledger.unstored().map(|mark| mark.records)), [1, 3]);
        let batch = ledger.take(10, 100);
        assert_eq!(lines(&batch), [3]);
        ledger.handle_stored(&batch[0]);
        assert_eq!((ledger.oldest(), ledger.held_bytes), (None, 0));
    }

    #[test]
    fn collected_lines_go_as_one_and_stay_unstored_until_it_is() {
        let mut ledger = Ledger::new(true);
        (0..4).for_each(|number| admit(&mut ledger, number, "a"));
        for unstored in [3, 0] {
            let batch = ledger.take(10, 100);
            assert_eq!(batch.len(), 1);
            ledger.handle_stored(&batch[0]);
            assert_eq!(ledger.unstored().len(), unstored);
        }
        assert_eq!(ledger.held_bytes, 0);
    }

    #[test]
    fn a_later_line_waits_until_a_failed_one_has_its_answer() {
        let (mut ledger, start) = (Ledger::default(), Instant::now());
        admit(&mut ledger, 0, "a");
        let first = ledger.take(10, 100).remove(0);
        ledger.handle_failed(first, start);
        admit(&mut ledger, 1, "a");
        ledger.handle_time(start + backoff(0));
        let retried = ledger.take(10, 100);
        assert_eq!((lines(&retried), ledger.ready()), (vec![0], 0));
        ledger.handle_stored(&retried[0]);
        assert_eq!(lines(&ledger.take(10, 100)), [1]);
    }

    #[test]
    fn nothing_passes_the_barrier_which_is_to_move_while_half_of_what_is_ready_can_still_go() {
        let mut ledger = Ledger { barrier: Some(3), ..Ledger::default() };
        (0..).zip(["a", "b", "c", "d", "e"]).for_each(|(number, key)| admit(&mut ledger, number, key));
        assert!(!ledger.nears_barrier());
        assert_eq!((lines(&ledger.take(2, 100)), ledger.nears_barrier()), (vec![0, 1], true));
        assert_eq!((lines(&ledger.take(10, 100)), ledger.may_send_next()), (vec![2], false));
    }

    #[test]
    fn one_stuck_record_holds_the_resume_point_and_bounds_the_lead() {
        let mut ledger = Ledger::default();
        admit(&mut ledger, 7, "stuck");
        assert!(ledger.has_room());
        admit(&mut ledger, 7 + LEAD_MAX, "later");
        let later = ledger.take(10, 100).remove(1);
        ledger.handle_stored(&later);
        assert_eq!(ledger.oldest().map(|mark| mark.records), Some(7));
        assert!(!ledger.has_room());
    }
}
