//! Takes each forward from one attempt to the next, and decides what its client is told when none succeeds.

use super::forward::{self, Forward};
use super::{Entry, Waiter, why_unavailable};
use crate::context::pace::RealTime;
use crate::serve::Env;
use crate::types::{Answer, Change, Failure, Response, Sender};
use crate::wire::{Command, Outcome};

impl Entry {
    pub(super) fn start_forward(
        &mut self,
        env: &mut Env,
        command: Command,
        waiter: Waiter,
        deadline: RealTime,
    ) {
        self.writes_len += command.len();
        let (tag, mut forward) = (env.cx.next_serial(), Forward::new(command, waiter, deadline));
        let progress = forward.handle_timer(env, tag, tag);
        self.forwards.insert(tag, forward);
        self.advance_forward(env, tag, progress);
    }

    fn open_from(&self) -> u64 {
        self.forwards.first_key_value().map_or(u64::MAX, |(serial, _)| *serial)
    }

    pub(super) fn advance_forward(&mut self, env: &mut Env, tag: u64, progress: forward::Progress) {
        match progress {
            forward::Progress::Waiting => {}
            forward::Progress::Ready(owner) => {
                let Some(mut forward) = self.forwards.remove(&tag) else { return };
                let serial = env.cx.next_serial();
                forward.send(env, owner, serial, self.open_from().min(serial));
                self.forwards.insert(serial, forward);
            }
            forward::Progress::Abandoned => self.abandon(env, tag),
        }
    }

    /// What only reads can go to another owner. A put is done if the key shows its version; nothing else can be told.
    fn abandon(&mut self, env: &mut Env, serial: u64) {
        let Some(forward) = self.forwards.get_mut(&serial) else { return };
        let (Command::Write(write), Some(attempt)) = (&forward.command, &mut forward.attempt) else {
            let progress = forward.handle_refusal(env, serial);
            return self.advance_forward(env, serial, progress);
        };
        if write.wants_previous || write.change == Change::Delete {
            self.finish_forward(env, serial, Err(Failure::OutcomeUnknown));
        } else if !std::mem::replace(&mut attempt.is_being_read_back, true) {
            let (id, deadline) = (forward.id, forward.deadline);
            self.start_get(env, id, Waiter::ReadBack(serial), deadline);
        }
    }

    pub(super) fn finish_forward(&mut self, env: &mut Env, serial: u64, answer: Answer) {
        let Some(forward) = self.forwards.remove(&serial) else { return };
        self.writes_len -= forward.command.len();
        match (forward.waiter, answer) {
            (Waiter::Client(ticket), answer) => self.answer(env, ticket, answer),
            (Waiter::Get(tag), Ok(Response::Written(written))) => {
                self.finish_get(env, tag, Ok(written.previous))
            }
            _ => {}
        }
    }

    pub(super) fn handle_outcome(&mut self, env: &mut Env, from: &Sender, serial: u64, outcome: Outcome) {
        let is_asked =
            |forward: &&mut Forward| forward.attempt.as_ref().is_some_and(|attempt| attempt.owner.is(from));
        let Some(forward) = self.forwards.get_mut(&serial).filter(is_asked) else { return };
        match outcome {
            Outcome::Written(written) => self.finish_forward(env, serial, Ok(Response::Written(written))),
            Outcome::Page(page) => self.finish_forward(env, serial, Ok(Response::Page(page))),
            Outcome::Lost => self.abandon(env, serial),
            Outcome::NoRoom => self.finish_forward(env, serial, Err(Failure::NoRoom)),
            Outcome::Refused(route) => {
                route.iter().for_each(|route| env.hints.learn(route, env.cx.now));
                let progress = forward.handle_refusal(env, serial);
                self.advance_forward(env, serial, progress);
            }
        }
    }

    pub(super) fn pursue_forwards(&mut self, env: &mut Env) {
        for tag in self.forwards.keys().copied().collect::<Vec<_>>() {
            let open_from = self.open_from();
            let Some(forward) = self.forwards.get_mut(&tag) else { continue };
            let is_unwanted = matches!(forward.waiter, Waiter::Get(get) if !self.gets.contains_key(&get));
            if is_unwanted || env.cx.has_passed(forward.deadline) {
                let is_in_doubt = forward.attempt.is_some() && matches!(forward.command, Command::Write(_));
                let failure =
                    if is_in_doubt { Failure::OutcomeUnknown } else { why_unavailable(env, forward.id) };
                self.finish_forward(env, tag, Err(failure));
            } else {
                let progress = forward.handle_timer(env, tag, open_from);
                self.advance_forward(env, tag, progress);
            }
        }
    }
}
