//! Takes each errand from one attempt to the next, and decides what its client is told when none succeeds.

use super::errand::{self, Errand};
use super::{Entry, Waiter, why_unavailable};
use crate::local::Local;
use crate::message::{Command, Outcome};
use crate::pace::RealTime;
use crate::peer::Sender;
use crate::request::{Answer, Change, Failure, Response};

impl Entry {
    pub(super) fn start_errand(
        &mut self,
        local: &mut Local,
        command: Command,
        waiter: Waiter,
        deadline: RealTime,
    ) {
        self.writes_len += command.len();
        let (tag, mut errand) = (local.cx.next_serial(), Errand::new(command, waiter, deadline));
        let progress = errand.handle_timer(local, tag, tag);
        self.errands.insert(tag, errand);
        self.advance_errand(local, tag, progress);
    }

    fn open_from(&self) -> u64 {
        self.errands.first_key_value().map_or(u64::MAX, |(serial, _)| *serial)
    }

    pub(super) fn advance_errand(&mut self, local: &mut Local, tag: u64, progress: errand::Progress) {
        match progress {
            errand::Progress::Waiting => {}
            errand::Progress::Ready(owner) => {
                let Some(mut errand) = self.errands.remove(&tag) else { return };
                let serial = local.cx.next_serial();
                errand.send(local, owner, serial, self.open_from().min(serial));
                self.errands.insert(serial, errand);
            }
            errand::Progress::Abandoned => self.abandon(local, tag),
        }
    }

    /// What only reads can go to another owner. A put is done if the key shows its version; nothing else can be told.
    fn abandon(&mut self, local: &mut Local, serial: u64) {
        let Some(errand) = self.errands.get_mut(&serial) else { return };
        let (Command::Write(write), Some(attempt)) = (&errand.command, &mut errand.attempt) else {
            let progress = errand.handle_refusal(local, serial);
            return self.advance_errand(local, serial, progress);
        };
        if write.wants_previous || write.change == Change::Delete {
            self.finish_errand(local, serial, Err(Failure::OutcomeUnknown));
        } else if !std::mem::replace(&mut attempt.is_being_read_back, true) {
            let (id, deadline) = (errand.id, errand.deadline);
            self.start_get(local, id, Waiter::ReadBack(serial), deadline);
        }
    }

    pub(super) fn finish_errand(&mut self, local: &mut Local, serial: u64, answer: Answer) {
        let Some(errand) = self.errands.remove(&serial) else { return };
        self.writes_len -= errand.command.len();
        match (errand.waiter, answer) {
            (Waiter::Client(ticket), answer) => self.answer(local, ticket, answer),
            (Waiter::Get(tag), Ok(Response::Written(written))) => {
                self.finish_get(local, tag, Ok(written.previous))
            }
            _ => {}
        }
    }

    pub(super) fn handle_outcome(&mut self, local: &mut Local, from: &Sender, serial: u64, outcome: Outcome) {
        let is_asked =
            |errand: &&mut Errand| errand.attempt.as_ref().is_some_and(|attempt| attempt.owner.is(from));
        let Some(errand) = self.errands.get_mut(&serial).filter(is_asked) else { return };
        match outcome {
            Outcome::Written(written) => self.finish_errand(local, serial, Ok(Response::Written(written))),
            Outcome::Page(page) => self.finish_errand(local, serial, Ok(Response::Page(page))),
            Outcome::Lost => self.abandon(local, serial),
            Outcome::NoRoom => self.finish_errand(local, serial, Err(Failure::NoRoom)),
            Outcome::Refused(route) => {
                route.iter().for_each(|route| local.mentioned.learn(route, local.cx.now));
                let progress = errand.handle_refusal(local, serial);
                self.advance_errand(local, serial, progress);
            }
        }
    }

    pub(super) fn pursue_errands(&mut self, local: &mut Local) {
        for tag in self.errands.keys().copied().collect::<Vec<_>>() {
            let open_from = self.open_from();
            let Some(errand) = self.errands.get_mut(&tag) else { continue };
            let is_unwanted = matches!(errand.waiter, Waiter::Get(get) if !self.gets.contains_key(&get));
            if is_unwanted || local.has_passed(errand.deadline) {
                let is_in_doubt = errand.attempt.is_some() && matches!(errand.command, Command::Write(_));
                let failure =
                    if is_in_doubt { Failure::OutcomeUnknown } else { why_unavailable(local, errand.id) };
                self.finish_errand(local, tag, Err(failure));
            } else {
                let progress = errand.handle_timer(local, tag, open_from);
                self.advance_errand(local, tag, progress);
            }
        }
    }
}
