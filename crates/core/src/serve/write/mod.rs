//! Forwarding requests to their keys' owners: writes above all, but also scans and the rare contested get.

mod attempt;
mod forward;
mod target;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use self::attempt::Attempt;
use self::forward::{Forward, Serials, Step};
use super::Env;
use super::agenda::{Agenda, Timed};
use crate::context::pace::RealTime;
use crate::context::ring_clock::Due;
use crate::types::{
    Answer, Failure, Id, Neighbourhood, Record, Response, Sender, Time, Version, Vote, Written,
};
use crate::wire::{Command, Outcome, Report};

/// What a forward has come to.
#[derive(Debug, PartialEq)]
pub(super) enum Progress<Caller> {
    /// The caller should get the key, and pass the result to [`Forwards::handle_read_back`].
    ReadBack {
        serial: u64,
        id: Id,
        deadline: RealTime,
    },
    Done(Caller, Answer),
}

/// The forwards under way, each by the serial of its latest attempt. Every one is done by its deadline.
pub(super) struct Forwards<Caller> {
    open: Agenda<(Caller, Forward)>,
    /// For each [attempt that was left](Forward::left), the serial that its forward has now.
    left: BTreeMap<u64, u64>,
    progress: VecDeque<Progress<Caller>>,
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
        Forwards { open: Agenda::default(), left: BTreeMap::new(), progress: VecDeque::new(), held_len: 0 }
    }
}

impl<Caller> Forwards<Caller> {
    pub fn begin(&mut self, env: &mut Env, caller: Caller, command: Command, deadline: RealTime) {
        self.begin_by(env, caller, command, env.cx.ring_clock.due(deadline), deadline);
    }

    /// For a write that no owner may begin after `begin_by`, which leaves it time to finish.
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
        let (forward, step) = Forward::begin(env, tag, command, begin_by, deadline);
        self.open.insert(tag, (caller, forward));
        self.follow(env, tag, step);
    }

    pub fn awaits(&self, tag: u64) -> bool {
        self.open.get(tag).is_some()
    }

    fn serials(&self, own: u64) -> Serials {
        let open_from = self.open.iter().next().map_or(own, |(lowest, _)| lowest.min(own));
        let open_from = self.left.keys().next().map_or(open_from, |lowest| open_from.min(*lowest));
        Serials { own, open_from, open: self.open.iter().len() }
    }

    fn step(&mut self, env: &mut Env, serial: u64, input: impl FnOnce(&mut Forward, &mut Env) -> Step) {
        if let Some(step) = self.open.update(serial, |(_, forward)| input(forward, env)) {
            self.follow(env, serial, step);
        }
    }

    fn follow(&mut self, env: &mut Env, serial: u64, step: Step) {
        match step {
            Step::Waiting => {}
            Step::Ready(owner, expiry) => {
                // The serial is also the version that is written, so no two attempts may share one.
                let Some(open) = self.open.remove(serial) else { return };
                env.cx.budget.withdraw(serial);
                let own = env.cx.next_serial();
                self.left.extend(open.1.left().map(|left| (left, own)));
                let serials = self.serials(own);
                self.open.insert(serials.own, open);
                let attempt = Attempt::new(env, owner, expiry);
                self.step(env, serials.own, |forward, env| forward.send(env, attempt, serials));
            }
            Step::ReadBack => {
                let Some(&(_, Forward { id, deadline, .. })) = self.open.get(serial) else { return };
                self.progress.push_back(Progress::ReadBack { serial, id, deadline });
            }
            Step::Done(answer) => {
                let Some((caller, forward)) = self.open.remove(serial) else { return };
                self.held_len -= forward.command.len();
                forward.left().for_each(|left| _ = self.left.remove(&left));
                env.cx.budget.withdraw(serial);
                self.progress.push_back(Progress::Done(caller, forward.qualify(answer)));
            }
        }
    }

    pub fn handle_receipt(&mut self, env: &mut Env, serial: u64, size: u8, vote: Vote, written: Written) {
        self.step(env, serial, |forward, env| forward.handle_receipt(env, size, vote, written));
    }

    pub fn handle_outcome(&mut self, env: &mut Env, from: &Sender, serial: u64, outcome: Outcome) {
        if let Outcome::Expired { clock } = outcome {
            env.cx.clocks.note((from.id(), from.boot), RealTime::from_micros(clock), env.cx.pace.real_now());
            let awaiting = self.open.iter().filter(|(_, (_, forward))| forward.awaits_clock_of(from));
            for serial in awaiting.map(|(serial, _)| serial).collect::<Vec<_>>() {
                self.step(env, serial, |forward, env| forward.handle_clock(env, from));
            }
        }
        let own = self.left.get(&serial).copied().unwrap_or(serial);
        self.step(env, own, |forward, env| forward.handle_outcome(env, serial, from, outcome));
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: &Report) {
        self.step(env, report.tag, |forward, env| forward.handle_report(env, from, report));
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) {
        let awaiting = self.open.iter().find(|(_, (_, forward))| forward.awaits_lookup(tag));
        if let Some((serial, _)) = awaiting {
            self.step(env, serial, |forward, env| forward.handle_found(env, serial, found));
        }
    }

    /// `found` is what a get of the key gave, if anything. Any other version may have overwritten this one.
    pub fn handle_read_back(&mut self, env: &mut Env, serial: u64, found: Option<&Record>) {
        let version = Some(Version { boot: env.cx.me.boot, serial });
        let answer = match found.map(|record| record.version) == version {
            true => Ok(Response::Written(Written { applied: true, version, existed: None, previous: None })),
            false => Err(Failure::OutcomeUnknown),
        };
        self.follow(env, serial, Step::Done(answer));
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        for serial in self.open.due(env.cx.now) {
            let serials = self.serials(serial);
            self.step(env, serial, |forward, env| forward.handle_timer(env, serials));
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

    pub fn poll(&mut self) -> Option<Progress<Caller>> {
        self.progress.pop_front()
    }

    pub fn next_timer(&self) -> Time {
        self.open.next_timer()
    }
}
