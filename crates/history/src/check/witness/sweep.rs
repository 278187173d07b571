//! Orders the writes by moving through time and placing each as late as it can go: when something that
//! depends on it returns.
//!
//! A write that can't go at that time goes just before the last unconditional write, where nobody sees it.
//! Methods return `None` when the history so far can't be explained.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::chains::{Chains, Value};
use crate::check::model::{Op, State, Test};

/// All that must be restored to try again from an earlier time.
#[derive(Clone)]
pub struct Checkpoint {
    state: State,
    /// When the key took that state.
    since: i64,
    /// When the key was last absent, and last present, before that.
    absent_at: i64,
    present_at: i64,
    /// The count and the time of the last unconditional write.
    overwrites: usize,
    overwritten_at: i64,
    /// Writes that were called. Some may have been placed since.
    deletes: Vec<usize>,
    creates: Vec<usize>,
    puts: Vec<usize>,
    placed_count: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Now,
    /// Just before the last unconditional write.
    Hidden,
}

pub struct Sweep<'a> {
    ops: &'a [Op],
    chains: &'a Chains,
    initial: State,
    has_conditions: bool,
    now: i64,
    at: Checkpoint,
    /// A rank to sort by, a time and a write.
    placed: Vec<(usize, i64, usize)>,
    is_placed: Vec<bool>,
    exploring: f64,
    rng: Xoshiro256PlusPlus,
}

impl<'a> Sweep<'a> {
    pub fn new(initial: State, ops: &'a [Op], chains: &'a Chains) -> Sweep<'a> {
        let at = Checkpoint {
            state: initial,
            since: i64::MIN,
            absent_at: i64::MIN,
            present_at: i64::MIN,
            overwrites: 0,
            overwritten_at: i64::MIN,
            deletes: Vec::new(),
            creates: Vec::new(),
            puts: Vec::new(),
            placed_count: 0,
        };
        let has_conditions =
            ops.iter().any(|op| !matches!((op.test, op.set), (Test::Any, _) | (Test::Is(_), None)));
        let (is_placed, rng) = (vec![false; ops.len()], Xoshiro256PlusPlus::seed_from_u64(0));
        Sweep {
            ops,
            chains,
            initial,
            has_conditions,
            now: i64::MIN,
            at,
            placed: Vec::new(),
            is_placed,
            exploring: 0.0,
            rng,
        }
    }

    pub fn state(&self) -> State {
        self.at.state
    }

    /// Sets the share of choices that are made at random.
    pub fn explore(&mut self, share: f64) {
        self.exploring = share;
    }

    pub fn draw(&mut self, below: usize) -> usize {
        self.rng.random_range(0..below)
    }

    pub fn checkpoint(&mut self) -> Checkpoint {
        for pending in [&mut self.at.deletes, &mut self.at.creates, &mut self.at.puts] {
            pending.retain(|&op| !self.is_placed[op]);
        }
        Checkpoint { placed_count: self.placed.len(), ..self.at.clone() }
    }

    pub fn rewind(&mut self, checkpoint: Checkpoint) {
        self.placed.drain(checkpoint.placed_count..).for_each(|(_, _, op)| self.is_placed[op] = false);
        self.at = checkpoint;
    }

    pub fn into_writes(mut self) -> Vec<(i64, usize)> {
        self.placed.sort_by_key(|&(rank, ..)| rank);
        self.placed.into_iter().map(|(_, time, op)| (time, op)).collect()
    }

    pub fn called(&mut self, write: usize) {
        match self.ops[write] {
            Op { set: Some(None), .. } => self.at.deletes.push(write),
            Op { set: Some(value), .. } if self.chains.of(value).writer != Some(write) => {}
            // Only conditions ever call for a put that nothing is known to have read.
            _ if !self.has_conditions => {}
            Op { test: Test::Is(None), .. } => self.at.creates.push(write),
            _ => self.at.puts.push(write),
        }
    }

    pub fn returned(&mut self, op: usize) -> Option<()> {
        let Op { call, ret, test, set, .. } = self.ops[op];
        let Checkpoint { state, since, absent_at, present_at, .. } = self.at;
        self.now = ret;
        match (test, set) {
            _ if self.is_placed[op] => Some(()),
            (_, Some(_)) => self.require(op),
            (test, None) if test.holds(state) => Some(()),
            (Test::Is(None), None) if absent_at >= call => Some(()),
            (Test::IsNot(None), None) if present_at >= call => Some(()),
            (Test::IsNot(Some(_)), None) if since >= call => Some(()),
            (Test::Is(None), None) => {
                let place = if self.can_overwrite() { Place::Now } else { Place::Hidden };
                (self.time(place) >= call).then_some(())?;
                let delete = self.pending_delete(place)?;
                self.overwrite(delete, place)
            }
            (Test::Is(value), None) if value == self.initial => Some(()),
            (Test::Is(value), None) => self.require(self.chains.of(value).writer?),
            (_, None) => self.move_on(),
        }
    }

    /// Places a write, after those that its condition depends on.
    fn require(&mut self, write: usize) -> Option<()> {
        let mut head = write;
        for _ in 0..self.ops.len() {
            match self.ops[head].test {
                _ if self.is_placed[head] => break,
                Test::Is(value @ Some(_)) if value != self.at.state => head = self.chains.of(value).writer?,
                Test::Is(Some(_)) => break,
                _ => self.start_chain(head)?,
            }
        }
        while !self.is_placed[write] {
            self.follow()?;
        }
        Some(())
    }

    /// Places a write that depends on no other value.
    fn start_chain(&mut self, head: usize) -> Option<()> {
        let absent = self.at.state.is_none();
        let can_hide = self.ripe(head) <= self.at.overwritten_at;
        let is_create = self.ops[head].test == Test::Is(None);
        if is_create && absent && !self.must_wait(head) {
            return self.place(head, Place::Now);
        }
        // Absence is scarce, as each spell of it takes a delete, so it is not ended without need.
        let hide = can_hide
            && (!self.can_overwrite() || (absent && self.written(head).is_some()) != self.deviates());
        let place = if hide { Place::Hidden } else { Place::Now };
        if is_create {
            let delete = self.pending_delete(place)?;
            self.make_room(head, place)?;
            self.place(delete, place)?;
            return self.place_with_chain(head, place);
        }
        self.overwrite(head, place)
    }

    /// Whether a write that can't be hidden has to come before this chain, which then needs a delete.
    fn must_wait(&self, head: usize) -> bool {
        let Checkpoint { deletes, creates, puts, overwritten_at, .. } = &self.at;
        let ripe = self.ripe(head);
        let is_first = |op: usize| op != head && !self.is_placed[op] && self.deadline(op) < ripe;
        let unconditional = deletes.iter().chain(puts).filter(|&&op| self.ops[op].test == Test::Any);
        unconditional.chain(creates).any(|&op| is_first(op) && self.ripe(op) > *overwritten_at)
    }

    /// A condition failed, so the key must leave the state that it has been in since before the call.
    fn move_on(&mut self) -> Option<()> {
        if self.current().successor.is_some() {
            return self.follow();
        }
        let state = self.at.state;
        let pending = self.at.puts.iter().chain(&self.at.creates).chain(&self.at.deletes);
        let changes_it = |&&op: &&usize| self.ops[op].test.holds(state) && self.written(op) != state;
        let cost = |&op: &usize| {
            let deadline = self.deadline(op);
            let (unconditional, ripe) = (self.ops[op].test == Test::Any, self.ripe(op).max(self.now));
            (
                unconditional && deadline == i64::MAX,
                ripe,
                unconditional,
                self.written(op).is_none(),
                deadline,
                op,
            )
        };
        let choices = pending.filter(|&&op| !self.is_placed[op]).filter(changes_it).map(cost).collect();
        let (.., write) = self.choose(choices)?;
        if self.ops[write].test == Test::Any {
            return self.overwrite(write, Place::Now);
        }
        (self.current().held_until <= self.now).then_some(())?;
        self.place(write, Place::Now)
    }

    fn overwrite(&mut self, write: usize, place: Place) -> Option<()> {
        self.make_room(write, place)?;
        self.place_with_chain(write, place)?;
        if place == Place::Hidden && self.written(write).is_none() {
            self.use_absence(write, place)?;
        }
        Some(())
    }

    fn make_room(&mut self, write: usize, place: Place) -> Option<()> {
        if place == Place::Hidden {
            return Some(());
        }
        if self.at.state.is_none() {
            self.use_absence(write, place)?;
        }
        while self.current().successor.is_some() {
            self.follow()?;
        }
        (self.current().held_until <= self.now).then_some(())
    }

    /// A spell of absence is ending, so a put that needs one may as well have it.
    fn use_absence(&mut self, but: usize, place: Place) -> Option<()> {
        let deadline = |op: usize| self.deadline(op);
        let fits =
            |op: usize| !self.is_placed[op] && self.ripe(op) <= self.time(place) && deadline(op) != i64::MAX;
        let choices = self
            .at
            .creates
            .iter()
            .filter(|&&op| op != but && fits(op))
            .map(|&op| (deadline(op), op))
            .collect();
        self.choose(choices).map_or(Some(()), |(_, create)| self.place_with_chain(create, place))
    }

    /// Nothing can follow a hidden write later on, so its chain goes with it.
    fn place_with_chain(&mut self, mut write: usize, place: Place) -> Option<()> {
        self.place(write, place)?;
        while let (Place::Hidden, Some(next)) = (place, self.chains.of(self.written(write)).successor) {
            self.place(next, place)?;
            write = next;
        }
        Some(())
    }

    /// Places the conditional write that replaced the current value.
    fn follow(&mut self) -> Option<()> {
        let Value { successor, held_until, .. } = self.current();
        (held_until <= self.now).then_some(())?;
        self.place(successor?, Place::Now)
    }

    fn place(&mut self, write: usize, place: Place) -> Option<()> {
        let (time, written) = (self.time(place), self.written(write));
        (self.ops[write].call <= time && !self.is_placed[write]).then_some(())?;
        let at = &mut self.at;
        let mut passed = written;
        if place == Place::Now {
            (passed, at.state, at.since) = (at.state, written, time);
            if self.ops[write].test == Test::Any {
                (at.overwrites, at.overwritten_at) = (at.overwrites + 1, time);
            }
        }
        let last_seen = if passed.is_some() { &mut at.present_at } else { &mut at.absent_at };
        *last_seen = time.max(*last_seen);
        self.placed.push((2 * at.overwrites + usize::from(place == Place::Now), time, write));
        self.is_placed[write] = true;
        Some(())
    }

    /// The one that must be placed soonest.
    fn pending_delete(&mut self, place: Place) -> Option<usize> {
        let fits = |op: usize| !self.is_placed[op] && self.ops[op].call <= self.time(place);
        self.at.deletes.iter().copied().filter(|&op| fits(op)).min_by_key(|&op| self.ops[op].ret)
    }

    fn choose<T: Ord>(&mut self, mut choices: Vec<T>) -> Option<T> {
        if choices.is_empty() || !self.deviates() {
            return choices.into_iter().min();
        }
        choices.sort_unstable();
        let below = self.draw(choices.len()) + 1;
        Some(choices.swap_remove(self.draw(below)))
    }

    fn deviates(&mut self) -> bool {
        self.rng.random_bool(self.exploring)
    }

    fn can_overwrite(&self) -> bool {
        self.current().ripe <= self.now
    }

    fn current(&self) -> Value {
        self.chains.of(self.at.state)
    }

    fn written(&self, write: usize) -> State {
        self.ops[write].set.flatten()
    }

    fn ripe(&self, write: usize) -> i64 {
        self.chains.of(self.written(write)).ripe.max(self.ops[write].call)
    }

    fn deadline(&self, write: usize) -> i64 {
        self.chains.of(self.written(write)).deadline.min(self.ops[write].ret)
    }

    fn time(&self, place: Place) -> i64 {
        if place == Place::Now { self.now } else { self.at.overwritten_at }
    }
}
