//! Writes that only some commands make: whole sets, swaps that spare a long value, and restores of deleted keys.

use ringkeep_core::{Change, Condition, Members, Tick, Write};
use rustc_hash::FxHashMap;

use super::Clients;
use crate::history::{Shape, Step, Test, Value};
use crate::violation::demand;
use crate::{Checked, Ring, World};

#[derive(Default)]
pub(super) struct Rare {
    pub are_sent: bool,
    /// By key, the feed's latest changes.
    shown: FxHashMap<usize, Vec<Shown>>,
    /// For each put that needs its key to have been absent since a tick, that tick.
    restores: FxHashMap<Value, Tick>,
    /// The one of them that took effect, by key and tick.
    winners: FxHashMap<(usize, Tick), Value>,
}

#[derive(Clone, Copy)]
struct Shown {
    tick: Tick,
    is_deletion: bool,
    order: i64,
}

impl Rare {
    pub fn has_sets(&self) -> bool {
        self.are_sent
    }

    pub fn is_set(&self, value: Value) -> bool {
        self.has_sets() && Shape::of(value) == Shape::Set
    }

    pub fn is_restore(&self, value: Value) -> bool {
        self.restores.contains_key(&value)
    }

    pub fn note_shown(&mut self, key: usize, tick: Tick, is_deletion: bool, order: i64) {
        let shown = self.shown.entry(key).or_default();
        shown.insert(0, Shown { tick, is_deletion, order });
        shown.truncate(3);
    }
}

impl Clients {
    /// Makes a plain write, which is the next request, into a rare one now and then.
    pub(super) fn vary(&mut self, world: &mut World, key: usize, write: &mut Write, step: &mut Step) {
        if !self.rare.are_sent {
            return;
        }
        let (tag, latest) = (self.calls.len() as Value, self.keys[key].latest);
        // By this the judge of lateness knows a write that shows no value.
        write.writer = self.name_writer();
        let is_put = write.change != Change::Delete;
        if is_put && self.rare.is_set(tag) {
            write.change = Change::PutSet(Members(self.value(tag)));
        }
        let shown = self.rare.shown.get(&key).filter(|_| !self.keys[key].forfeit);
        if write.wants_previous && world.rng.bool() {
            let as_read = latest.map_or(Condition::Absent, |(_, it)| Condition::VersionIn(vec![it]));
            write.conditions.insert(0, as_read);
            write.spares_long = true;
            step.conditions.push(Test::ShortOr(latest.map(|(value, _)| value)));
        } else if let Some(shown) = shown.filter(|_| is_put && world.rng.u8(..3) == 0) {
            let Shown { tick, is_deletion, order } = crate::pick(&mut world.rng, shown);
            write.conditions.push(Condition::AbsentSince(tick));
            let is_put_since = latest.is_some_and(|(value, _)| self.calls[value as usize].order > order);
            step.conditions.push(if is_deletion && !is_put_since { Test::Absent } else { Test::Never });
            self.rare.restores.insert(tag, tick);
        }
    }

    pub(super) fn name_writer(&self) -> Option<Box<str>> {
        self.rare.are_sent.then(|| format!("w{};", self.calls.len()).into())
    }

    /// Takes a put that is known to have taken effect. It is a change since any tick that it named.
    pub(super) fn check_restore(&mut self, key: usize, value: Value) -> Checked {
        let Some(&tick) = self.rare.restores.get(&value) else { return Ok(()) };
        let winner = *self.rare.winners.entry((key, tick)).or_insert(value);
        let kind = "promise 1: two puts found a key unchanged since one tick";
        demand!(winner == value || self.keys[key].forfeit, kind, "#{winner} and #{value}, since {tick:?}");
        Ok(())
    }
}

impl Ring {
    /// The workload makes these writes too, gives swaps idempotency keys, and filters scans. Call it before any put.
    pub fn send_rare_requests(&mut self) {
        self.clients.rare.are_sent = true;
    }
}
