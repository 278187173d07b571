//! State machines by their tags, and in the order in which they want to be woken.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};

use rustc_hash::FxHashMap;

use crate::types::Time;

pub(super) trait Timed {
    /// When its timer should next be handled, or [`Time::NEVER`].
    fn wake_at(&self) -> Time;
}

/// What has ended may take so many places in a list, for each machine that is left.
const SLACK: usize = 4;

struct Entry<T> {
    /// Boxed, so that the table stays small and warm.
    machine: Box<T>,
    wake_at: Time,
    /// Its time among the timers, which is no later. It is put off only once it comes first.
    listed_at: Time,
}

/// A machine that finishes takes its timer with it, so a request that is answered in time wakes nobody.
///
/// An input costs one look-up. The two lists are mended only at their fronts, which are always true.
pub(super) struct Agenda<T> {
    entries: FxHashMap<u64, Entry<T>>,
    /// Ascending.
    tags: VecDeque<u64>,
    timers: BinaryHeap<Reverse<(Time, u64)>>,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Agenda { entries: FxHashMap::default(), tags: VecDeque::new(), timers: BinaryHeap::new() }
    }
}

impl<T: Timed> Agenda<T> {
    pub fn insert(&mut self, tag: u64, machine: T) {
        let wake_at = machine.wake_at();
        self.entries.insert(tag, Entry { machine: Box::new(machine), wake_at, listed_at: wake_at });
        if self.tags.back().is_none_or(|last| *last < tag) {
            self.tags.push_back(tag);
        } else if let Err(place) = self.tags.binary_search(&tag) {
            self.tags.insert(place, tag);
        }
        self.timers.extend((wake_at < Time::NEVER).then_some(Reverse((wake_at, tag))));
        self.mend_timers_if_first(tag);
    }

    pub fn remove(&mut self, tag: u64) -> Option<T> {
        let entry = self.entries.remove(&tag)?;
        if self.tags.front() == Some(&tag) {
            while self.tags.pop_front_if(|first| !self.entries.contains_key(first)).is_some() {}
        }
        self.mend_timers_if_first(tag);
        if self.tags.len().max(self.timers.len()) > SLACK * (self.entries.len() + SLACK) {
            self.tidy();
        }
        Some(*entry.machine)
    }

    /// Also gives back the room that a burst took.
    fn tidy(&mut self) {
        let Agenda { entries, tags, timers } = self;
        tags.retain(|tag| entries.contains_key(tag));
        timers.retain(|Reverse((at, tag))| entries.get(tag).is_some_and(|it| it.listed_at == *at));
        let room = 2 * SLACK * (entries.len() + SLACK);
        tags.shrink_to(room);
        timers.shrink_to(room);
        entries.shrink_to(room);
    }

    pub fn get(&self, tag: u64) -> Option<&T> {
        self.entries.get(&tag).map(|entry| &*entry.machine)
    }

    /// Gives a machine an input, if it is still there.
    pub fn update<R>(&mut self, tag: u64, input: impl FnOnce(&mut T) -> R) -> Option<R> {
        let entry = self.entries.get_mut(&tag)?;
        let output = input(&mut entry.machine);
        entry.wake_at = entry.machine.wake_at();
        if entry.wake_at < entry.listed_at {
            entry.listed_at = entry.wake_at;
            self.timers.push(Reverse((entry.wake_at, tag)));
        }
        self.mend_timers_if_first(tag);
        Some(output)
    }

    fn mend_timers_if_first(&mut self, tag: u64) {
        if self.timers.peek().is_some_and(|Reverse((_, first))| *first == tag) {
            self.mend_timers();
        }
    }

    fn mend_timers(&mut self) {
        while let Some(mut first) = self.timers.peek_mut() {
            let Reverse((at, tag)) = *first;
            let entry = self.entries.get_mut(&tag).filter(|entry| entry.listed_at == at);
            match entry.map_or(Time::NEVER, |entry| {
                entry.listed_at = entry.wake_at;
                entry.wake_at
            }) {
                Time::NEVER => drop(PeekMut::pop(first)),
                wake_at if wake_at == at => return,
                wake_at => *first = Reverse((wake_at, tag)),
            }
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// In the order of their tags.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.tags.iter().filter_map(|tag| Some((*tag, self.get(*tag)?)))
    }

    pub fn next_timer(&self) -> Time {
        self.timers.peek().map_or(Time::NEVER, |Reverse((at, _))| *at)
    }

    pub fn first_due(&self, now: Time) -> Option<u64> {
        self.timers.peek().filter(|Reverse((at, _))| *at <= now).map(|Reverse((_, tag))| *tag)
    }

    /// The earliest first. Each stays due until it is updated.
    pub fn due(&mut self, now: Time) -> Vec<u64> {
        let mut due = Vec::new();
        while self.first_due(now).is_some() {
            due.extend(self.timers.pop());
            self.mend_timers();
        }
        due.dedup();
        self.timers.extend(&due);
        due.into_iter().map(|Reverse((_, tag))| tag).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Timed for Time {
        fn wake_at(&self) -> Time {
            *self
        }
    }

    #[test]
    fn a_timer_follows_its_machine() {
        let mut agenda = Agenda::default();
        agenda.insert(1, Time(10));
        agenda.insert(2, Time(20));
        agenda.update(1, |at| *at = Time(30));
        assert_eq!((agenda.next_timer(), agenda.due(Time(30))), (Time(20), vec![2, 1]));
        agenda.remove(2);
        assert_eq!((agenda.next_timer(), agenda.due(Time(29))), (Time(30), vec![]));
    }

    #[test]
    fn it_agrees_with_a_sorted_map_and_keeps_little_of_what_has_ended() {
        let (mut rng, mut agenda) = (fastrand::Rng::with_seed(1), Agenda::default());
        let mut map = std::collections::BTreeMap::new();
        for step in 0..50_000 {
            let (tag, now) = (step / 50 + rng.u64(..40), Time(rng.u64(..30)));
            let at = if rng.u8(..8) == 0 { Time::NEVER } else { Time(rng.u64(..30)) };
            match rng.u8(..8) {
                0 => _ = (agenda.insert(tag, at), map.insert(tag, at)),
                1..4 => assert_eq!(agenda.update(tag, |it| *it = at), map.get_mut(&tag).map(|it| *it = at)),
                _ => assert_eq!(agenda.remove(tag), map.remove(&tag)),
            }
            let timers = std::collections::BTreeSet::from_iter(map.iter().map(|(tag, at)| (*at, *tag)));
            assert_eq!(agenda.next_timer(), timers.first().map_or(Time::NEVER, |(at, _)| *at));
            assert_eq!(agenda.due(now), Vec::from_iter(timers.range(..=(now, u64::MAX)).map(|it| it.1)));
            assert!(agenda.iter().eq(map.iter().map(|(tag, at)| (*tag, at))));
            assert!(agenda.tags.len().max(agenda.timers.len()) < 2 * SLACK * (map.len() + SLACK));
        }
    }
}
