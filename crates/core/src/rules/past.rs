//! Rule 27: the states of its spans that a member keeps for gets which allow an age.
//!
//! An orderer names a state by its digest, and vouches for it once [it stands](super::proof::orderers_copy_stands).
//! A member whose records have that digest keeps the state from then on, as the earlier record of each key that
//! changes. These are the only replaced values that a member has. They are in memory, and within a bound.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use super::Recoveries;
use super::ages::{Now, Since};
use crate::types::{Id, MAX_AGE_MAX, Record, Span, kept, secs};

/// Past this, a key that changes is only noted, and not answered for. Past twice this, the longest state is dropped.
const LEN_MAX: usize = 4 << 20;
const STATES_MAX: usize = 256;
const KEY_COST: usize = 160;
/// No vouch follows its notice by as much.
const NOTICE_LIFE_MICROS: i64 = secs(15).as_micros() as i64;

/// What a key had, as its readers see it, with a print that shows whether memory has altered it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Held {
    pub record: Option<Record>,
    print: u64,
}

fn print(id: Id, record: Option<&Record>) -> u64 {
    record.iter().fold(xxh3_64(&id.0.to_le_bytes()), |seed, it| it.print(seed))
}

impl Held {
    pub fn new(id: Id, record: Option<Record>) -> Held {
        Held { print: print(id, record.as_ref()), record }
    }

    /// `None` if it has been altered.
    pub fn get(&self, id: Id) -> Option<Option<Record>> {
        (self.print == print(id, self.record.as_ref()) || !kept("a-held-record-is-checked"))
            .then(|| self.record.clone())
    }

    pub fn cost(&self) -> usize {
        KEY_COST + self.record.as_ref().map_or(0, Record::len)
    }
}

/// Names a state of a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StateName {
    pub span: Span,
    pub epoch: u64,
    pub digest: u128,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    name: StateName,
    /// What is left of its span, where no later state has taken its place.
    span: Span,
    /// `None` until it is vouched for.
    since: Option<Since>,
    heard_at: i64,
    /// `None` for a record that there was no room for.
    earlier: BTreeMap<Id, Option<Held>>,
    len: usize,
}

/// The oldest first. No key is in two that are vouched for, or in two that are not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct PastStates(Vec<State>);

/// Where a vouched state has a key's record.
pub enum Place {
    Unchanged,
    Earlier(Option<Record>),
}

impl PastStates {
    /// Call it before any record is replaced or removed.
    pub fn note_change(&mut self, id: Id, old: Option<&Record>) {
        let is_first = |it: &State| it.span.contains(id) && !it.earlier.contains_key(&id);
        if !self.0.iter().any(is_first) || !kept("a-kept-state-outlasts-its-changes") {
            return;
        }
        let len: usize = self.0.iter().map(|it| it.len).sum();
        let has_room = len + old.map_or(0, Record::len) <= LEN_MAX;
        let held = has_room.then(|| Held::new(id, old.and_then(|it| it.in_own_buffer().for_readers())));
        for state in self.0.iter_mut().filter(|it| is_first(it)) {
            state.len += held.as_ref().map_or(KEY_COST, Held::cost);
            state.earlier.insert(id, held.clone());
        }
        if let Some(longest) =
            (0..self.0.len()).filter(|_| len > 2 * LEN_MAX).max_by_key(|at| self.0[*at].len)
        {
            self.0.remove(longest);
        }
    }

    /// Takes an orderer's notice of a state, or with `since` its vouch. `own` gives the digest of the member's records,
    /// and whether this run has matched them with a quorum's by a hash that one disk can't steer.
    pub fn take(
        &mut self,
        name: StateName,
        since: Option<Since>,
        now: Now,
        own: impl FnOnce() -> Option<(u128, bool)>,
    ) {
        let is_sound = |(digest, is_swept)| {
            (digest == name.digest || !kept("a-kept-state-has-its-digest"))
                && (is_swept || !kept("only-a-swept-run-keeps-a-state"))
        };
        let (span, heard_at) = (name.span, now.steady_micros);
        let mut state = match self.0.iter().position(|it| (it.name, it.span) == (name, span)) {
            Some(at) => self.0.remove(at),
            None if own().is_some_and(is_sound) => {
                State { name, span, since, heard_at, earlier: BTreeMap::new(), len: 0 }
            }
            None => return,
        };
        (state.since, state.heard_at) = (since.or(state.since), heard_at);
        self.0.retain_mut(|other| {
            let gives_way = other.since.is_some() == state.since.is_some();
            let rest = if gives_way { other.span.without(span).next() } else { Some(other.span) };
            rest.inspect(|rest| other.span = *rest).is_some()
        });
        self.0.drain(..self.0.len().saturating_sub(STATES_MAX - 1));
        self.0.push(state);
    }

    /// None of these states answers any longer for that key, though this member may have yet to get its deletion.
    pub fn forget(&mut self, id: Id) {
        for state in self.0.iter_mut().filter(|it| it.span.contains(id)) {
            state.len += if state.earlier.insert(id, None).is_none() { KEY_COST } else { 0 };
        }
    }

    /// The key's place in the latest state that was vouched for.
    pub fn find(&self, id: Id, recoveries: &Recoveries) -> Option<(Since, Place)> {
        let state = self.0.iter().find(|it| it.since.is_some() && it.span.contains(id))?;
        // A quorum of the old members may have gone on vouching, behind a cut.
        if recoveries.has_ended(Span::point(id), state.name.epoch) && kept("a-recovery-ends-a-vouch") {
            return None;
        }
        let place = match state.earlier.get(&id) {
            Some(held) => Place::Earlier(held.as_ref()?.get(id)?),
            None => Place::Unchanged,
        };
        Some((state.since?, place))
    }

    /// Whether some of the span was last vouched for under an earlier roster.
    pub fn predates(&self, span: Span, epoch: u64) -> bool {
        self.0.iter().any(|it| it.since.is_some() && it.name.epoch < epoch && it.span.overlap(span).is_some())
    }

    /// Drops the states that no get could take, and those of spans that the node has given up.
    pub fn tidy(&mut self, steady_micros: i64, is_held: impl Fn(Span) -> bool) {
        self.0.retain(|it| {
            let life = it.since.map_or(NOTICE_LIFE_MICROS, |_| MAX_AGE_MAX.as_micros() as i64);
            steady_micros - it.heard_at < life && is_held(it.span)
        });
    }

    pub fn records_mut(&mut self) -> impl Iterator<Item = &mut Record> {
        self.0.iter_mut().flat_map(|it| it.earlier.values_mut().flatten()).flat_map(|it| &mut it.record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Boot, Version};
    use crate::wire::{AsOf, RingTime, TimelineName};

    const NOW: Now = Now { ring: AsOf { time: RingTime(0), timeline: TimelineName(1) }, steady_micros: 0 };

    fn vouch(past: &mut PastStates, first: u128, last: u128, digest: u128) {
        let name = StateName { span: Span::new(Id(first), Id(last)), epoch: 1, digest };
        past.take(name, Since::of_vouch(NOW.ring, NOW), NOW, || Some((digest, true)));
    }

    fn is_answered(past: &PastStates, id: u128) -> bool {
        past.find(Id(id), &Recoveries::default()).is_some()
    }

    #[test]
    fn a_state_gives_up_the_keys_that_it_has_no_room_for_and_then_itself() {
        let mut past = PastStates::default();
        vouch(&mut past, 0, 1 << 20, 1);
        vouch(&mut past, 2 << 20, 3 << 20, 1);
        let old = Record::new("k".into(), vec![0; 1 << 20].into(), Version { boot: Boot(1), serial: 1 });
        (0..5).for_each(|id| past.note_change(Id(id), Some(&old)));
        assert_eq!([2, 3, 4, 5].map(|id| is_answered(&past, id)), [true, false, false, true]);
        (5..1 << 16).for_each(|id| past.note_change(Id(id), None));
        assert_eq!([1 << 20, 2 << 20].map(|id| is_answered(&past, id)), [false, true]);
    }

    #[test]
    fn replaced_values_go_with_the_next_vouch_or_after_a_day() {
        let mut past = PastStates::default();
        let old = Record::new("k".into(), "old".into(), Version { boot: Boot(1), serial: 1 });
        vouch(&mut past, 0, 9, 1);
        past.note_change(Id(1), Some(&old));
        vouch(&mut past, 0, 4, 2);
        assert!(is_answered(&past, 7));
        vouch(&mut past, 5, 9, 3);
        assert_eq!(past.records_mut().count(), 0);
        past.note_change(Id(1), Some(&old));
        for (seconds, count) in [(86_399, 1), (86_400, 0)] {
            past.tidy(seconds * 1_000_000, |_| true);
            assert_eq!(past.records_mut().count(), count);
        }
    }
}
