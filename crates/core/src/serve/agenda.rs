//! State machines by their tags, and in the order in which they want to be woken.

use std::collections::{BTreeMap, BTreeSet};

use crate::types::Time;

pub(super) trait Timed {
    /// When its timer should next be handled, or [`Time::NEVER`].
    fn wake_at(&self) -> Time;
}

/// A machine that finishes takes its timer with it, so a request that is answered in time wakes nobody.
pub(super) struct Agenda<T> {
    /// Boxed, so that the tree stays small and warm, and its shuffles move no machine.
    machines: BTreeMap<u64, Box<T>>,
    timers: BTreeSet<(Time, u64)>,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Agenda { machines: BTreeMap::new(), timers: BTreeSet::new() }
    }
}

impl<T: Timed> Agenda<T> {
    pub fn insert(&mut self, tag: u64, machine: T) {
        self.remove(tag);
        self.timers.insert((machine.wake_at(), tag));
        self.machines.insert(tag, Box::new(machine));
    }

    pub fn remove(&mut self, tag: u64) -> Option<T> {
        self.machines
            .remove(&tag)
            .map(|machine| *machine)
            .inspect(|machine| _ = self.timers.remove(&(machine.wake_at(), tag)))
    }

    pub fn get(&self, tag: u64) -> Option<&T> {
        self.machines.get(&tag).map(Box::as_ref)
    }

    /// Gives a machine an input, if it is still there.
    pub fn update<R>(&mut self, tag: u64, input: impl FnOnce(&mut T) -> R) -> Option<R> {
        let machine = self.machines.get_mut(&tag)?;
        let before = machine.wake_at();
        let output = input(machine);
        if machine.wake_at() != before {
            self.timers.remove(&(before, tag));
            self.timers.insert((machine.wake_at(), tag));
        }
        Some(output)
    }

    /// In the order of their tags.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (u64, &T)> {
        self.machines.iter().map(|(tag, machine)| (*tag, &**machine))
    }

    pub fn next_timer(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |(at, _)| *at)
    }

    pub fn first_due(&self, now: Time) -> Option<u64> {
        self.timers.first().filter(|(at, _)| *at <= now).map(|(_, tag)| *tag)
    }

    pub fn due(&self, now: Time) -> Vec<u64> {
        self.timers.range(..=(now, u64::MAX)).map(|(_, tag)| *tag).collect()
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
}
