//! Forwarding requests to their keys' orderers: writes above all, but also scans and the rare contested get.

mod attempt;
#[cfg(test)]
mod bundle_model;
mod bundles;
mod forward;
mod resends;
mod scans;
mod target;
#[cfg(test)]
mod tests;
mod timing;

use std::collections::{BTreeMap, VecDeque};

use self::bundles::Bundles;
use self::forward::{Forward, Load, Step};
pub(super) use self::target::Target;
use super::Env;
use super::agenda::{Agenda, Timed};
use crate::context::pace::RealTime;
use crate::context::ring_clock::Due;
use crate::types::{Answer, Failure, Id, Neighbourhood, Sender, Time, Vote, Written};
use crate::wire::{Command, Message, Outcome, Report, ToOrderer};

/// The forwards under way, by their tags. Every one is done by its deadline.
pub(super) struct Forwards<Caller> {
    open: Agenda<(Caller, Forward)>,
    /// The tags by the serials of later attempts. A first attempt's serial is its tag.
    tags: BTreeMap<u64, u64>,
    bundles: Bundles,
    done: VecDeque<(Caller, Answer)>,
    /// The bytes of their commands.
    pub held_len: usize,
}

impl<Caller> Timed for (Caller, Forward) {
    fn wake_at(&self) -> Time {
        self.1.wake_at()
    }
}

impl<Caller> Default for Forwards<Caller> {
    fn default() -> Self {
        Forwards {
            open: Agenda::default(),
            tags: BTreeMap::new(),
            bundles: Bundles::default(),
            done: VecDeque::new(),
            held_len: 0,
        }
    }
}

impl<Caller: Clone> Forwards<Caller> {
    pub fn begin(&mut self, env: &mut Env, caller: Caller, command: Command, deadline: RealTime) {
        self.begin_by(env, caller, command, env.cx.ring_clock.due(deadline), deadline);
    }

    /// For a write that no orderer may begin after `begin_by`, which leaves it time to finish.
    pub fn begin_by(
        &mut self,
        env: &mut Env,
        caller: Caller,
        command: Command,
        begin_by: Due,
        deadline: RealTime,
    ) {
        self.held_len += command.len();
        let tag = env.cx.next_serial();
        self.open.insert(tag, (caller, Forward::new(env, tag, command, begin_by, deadline)));
        self.step(env, tag, Forward::set_out);
    }

    pub fn open_from(&self) -> u64 {
        self.open.iter().next().map_or(u64::MAX, |(lowest, _)| lowest)
    }

    pub fn awaits(&self, tag: u64) -> bool {
        self.open.get(tag).is_some()
    }

    pub fn warm(&self, serial: u64) {
        self.open.get(serial).into_iter().for_each(crate::types::prefetch);
    }

    /// `serial` is a forward's tag, or that of any of its attempts.
    fn step(&mut self, env: &mut Env, serial: u64, input: impl FnOnce(&mut Forward, &mut Env) -> Step) {
        let tag = self.tags.get(&serial).copied().unwrap_or(serial);
        let open_from = self.open_from().min(env.cx.open_elsewhere_from);
        let load = Load { open_from, open: self.open.len() };
        let step = self.open.update(tag, |(_, forward)| {
            let known = forward.serials.len();
            forward.load = load;
            let step = match forward.heed_warrant(env) {
                Step::Waiting => input(forward, env),
                done => done,
            };
            match forward.bundled() {
                [] => {
                    self.tags.extend(forward.serials.iter().skip(known.max(1)).map(|serial| (*serial, tag)))
                }
                _ => self.bundles.note_attempts(forward, known),
            }
            step
        });
        if let Some(Step::Done(answer)) = step
            && let Some((caller, forward)) = self.open.remove(tag)
        {
            self.held_len -= forward.command.len();
            for &serial in &forward.serials {
                self.tags.remove(&serial);
                env.cx.budget.withdraw(serial);
            }
            if matches!(answer, Err(Failure::OutcomeUnknown)) {
                take_back(env, &forward.serials);
            }
            self.finish(caller, &forward, answer);
        }
    }

    /// For word of one write, which must not be taken for a whole bundle's.
    fn step_alone(&mut self, env: &mut Env, serial: u64, input: impl FnOnce(&mut Forward, &mut Env) -> Step) {
        self.step(
            env,
            serial,
            |it, env| if it.bundled().is_empty() { input(it, env) } else { Step::Waiting },
        );
    }

    pub fn handle_receipt(&mut self, env: &mut Env, serial: u64, seat: (Id, u8, Vote), written: Written) {
        self.step_alone(env, serial, |forward, env| forward.handle_receipt(env, serial, seat, written));
    }

    pub fn handle_outcome(&mut self, env: &mut Env, from: &Sender, serial: u64, outcome: Outcome) {
        self.note_clock(env, from, &outcome);
        self.step_alone(env, serial, |forward, env| forward.handle_outcome(env, serial, from, outcome));
    }

    fn note_clock(&mut self, env: &mut Env, from: &Sender, outcome: &Outcome) {
        if let Outcome::Expired { clock, .. } = *outcome {
            env.cx.clocks.note((from.id(), from.boot), RealTime::from_micros(clock), env.cx.pace.real_now());
            let awaiting = self.open.iter().filter(|(_, (_, forward))| forward.awaits_clock_of(from));
            for tag in awaiting.map(|(tag, _)| tag).collect::<Vec<_>>() {
                self.step(env, tag, |forward, env| forward.handle_clock(env, from));
            }
        }
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: &Report) {
        self.part_by_route(env, report.tag);
        self.step(env, report.tag, |forward, env| forward.handle_report(env, from, report));
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) {
        self.step(env, tag, |forward, env| forward.handle_found(env, found));
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        for tag in self.open.due(env.cx.now) {
            self.part_by_route(env, tag);
            self.step(env, tag, Forward::handle_timer);
        }
    }

    /// Ends the forwards that are past their deadlines, or no longer wanted.
    pub fn expire(&mut self, env: &mut Env, is_wanted: impl Fn(&Caller) -> bool) {
        let is_over = |(_, (caller, forward)): &(u64, &(Caller, Forward))| {
            !is_wanted(caller) || env.cx.has_passed(forward.deadline)
        };
        let over: Vec<u64> = self.open.iter().filter(is_over).map(|(serial, _)| serial).collect();
        for serial in over {
            self.step(env, serial, |forward, env| Step::Done(Err(forward.failure(env))));
        }
    }

    pub fn poll(&mut self) -> Option<(Caller, Answer)> {
        self.done.pop_front()
    }

    pub fn next_timer(&self) -> Time {
        self.open.next_timer()
    }
}

/// A copy from this very round has yet to reach the budget, where it could wait until after the deadline.
fn take_back(env: &mut Env, serials: &[u64]) {
    let is_copy = |it: &mut Message| matches!(it, Message::Orderer(ToOrderer::Submit(it)) if serials.contains(&it.serial));
    env.cx.outbox.retain(|_, messages| messages.extract_if(.., is_copy).count() == 0 || !messages.is_empty());
}
