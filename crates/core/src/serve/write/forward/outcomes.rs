//! What a forward makes of its attempts' answers, and how it ends. [`ending`] says what the client may be told.

use std::time::Duration;

use super::{Forward, HOLD_STEP, RETRY_MAX, State, Step};
use crate::context::links::backoff;
use crate::rules::ending::{Ending, Intent, ending};
use crate::serve::Env;
use crate::serve::arrivals::ComingPage;
use crate::serve::write::attempt::Attempt;
use crate::serve::write::scans;
use crate::serve::write::target::Target;
use crate::types::{Failure, Gate, Id, Response, Sender, Vote, Written, kept, ms};
use crate::wire::{Command, Outcome};

/// With no more under way, a write is no part of a flood. A cut leaves a few dozen waiting under a light load.
const PATIENT_WRITES_MAX: usize = 128;

impl Forward {
    /// A quorum of receipts is as good as the orderer's word, and comes half a round trip sooner.
    pub fn handle_receipt(
        &mut self,
        env: &mut Env,
        serial: u64,
        (from, size, vote): (Id, u8, Vote),
        written: Written,
    ) -> Step {
        let Some(attempt) = self.open_attempt(serial) else { return Step::Waiting };
        let receipts = attempt.receipts.get_or_insert_default();
        let is_proven = receipts.add(from, (size, vote), &written);
        attempt.is_rejected = receipts.show_rejection();
        if is_proven || !kept("receipts-need-a-quorum") {
            self.conclude(env, serial, written)
        } else {
            Step::Waiting
        }
    }

    /// Takes an attempt's result, which a quorum backs. Its note settles the other attempts.
    fn conclude(&mut self, env: &mut Env, serial: u64, written: Written) -> Step {
        for silent in self.open_attempts().filter(|it| it.serial != serial && it.stands_by_for().is_none()) {
            env.cx.links.note_passed_over(silent.orderer.id(), env.cx.now);
        }
        Step::Done(Ok(Response::Written(written)))
    }

    pub(super) fn open_attempt(&mut self, serial: u64) -> Option<&mut Attempt> {
        self.open_attempts().find(|attempt| attempt.serial == serial)
    }

    fn open_attempts(&mut self) -> impl Iterator<Item = &mut Attempt> {
        let latest = if let State::Sent(attempt) = &mut self.state { Some(attempt) } else { None };
        latest.into_iter().chain(&mut self.resends.others)
    }

    pub fn handle_outcome(&mut self, env: &mut Env, serial: u64, from: &Sender, outcome: Outcome) -> Step {
        let (is_write, is_called_off) = (self.is_write(), self.is_called_off());
        let is_for_orderer = scans::speaks_for_orderer(&self.command, &outcome);
        let Some(attempt) =
            self.open_attempt(serial).filter(|it| it.orderer.id() == from.id() || is_for_orderer)
        else {
            return Step::Waiting;
        };
        let is_orderers = attempt.orderer.id() == from.id();
        let Some(outcome) = scans::screen(env, &mut attempt.passed_page, is_orderers, outcome) else {
            return Step::Waiting;
        };
        // Another run of that node can't know what the one that was asked has done with a write.
        let outcome = if is_write && !attempt.orderer.is(from) { Outcome::Lost } else { outcome };
        match &outcome {
            Outcome::Written(written) => return self.conclude(env, serial, written.clone()),
            Outcome::Page(_) | Outcome::PageComing { .. } if is_write => return Step::Waiting,
            Outcome::Lost if attempt.resend.is_some() || is_called_off => self.resends.is_lost = true,
            Outcome::Refused(Some(route)) => env.hints.learn(route, env.cx.now),
            _ => {}
        }
        if matches!(&self.state, State::Sent(latest) if latest.serial == serial) {
            return self.end_attempt(env, from, outcome);
        }
        self.resends.others.retain(|attempt| attempt.serial != serial);
        match &self.state {
            &State::Settling(failure) => self.settle(env, failure),
            _ => self.follow_orderer(env, from),
        }
    }

    /// The latest attempt's orderer has answered, and with no write's result.
    fn end_attempt(&mut self, env: &mut Env, from: &Sender, outcome: Outcome) -> Step {
        let State::Sent(attempt) = &self.state else { return Step::Waiting };
        let seeking = State::Seeking { refuser: None, vouched: Some(*from) };
        env.cx.budget.withdraw(attempt.serial);
        match outcome {
            Outcome::Page(page) if matches!(self.command, Command::Scan { .. }) => {
                Step::Done(Ok(Response::Page(page)))
            }
            Outcome::Page(_) | Outcome::PagePassed(_) | Outcome::Written(_) => Step::Waiting,
            Outcome::Later { wait_ms } => {
                let took = env.cx.now - attempt.sent_at;
                self.enter(seeking);
                self.come_back(env, from.id(), ms(wait_ms.into()), took)
            }
            Outcome::PageComing { len } => {
                let (page, due_at) = ComingPage::new(env, from.id(), len);
                (self.coming_page, self.wake_at) = (Some(page), due_at);
                Step::Waiting
            }
            Outcome::NoRoom => self.give_up(env, Failure::NoRoom),
            Outcome::TooFewHosts => self.give_up(env, Failure::TooFewHosts),
            Outcome::Tag(refusal) => self.give_up(env, Failure::Tag(refusal)),
            Outcome::Lost if attempt.resend.is_none() => self.abandon(env),
            Outcome::Lost | Outcome::Refused(_) => self.start_over(env, Some(from.id()), None),
            Outcome::Misborn { due, clock } => {
                let (orderer, left) = (attempt.orderer.clone(), self.deadline - env.cx.pace.real_now());
                let is_early = self.resends.note_misborn(env, due, clock, left);
                self.enter(seeking);
                match self.resends.is_in_doubt() && !is_early {
                    true => self.await_refusals(env, None),
                    false => self.date_again(env, orderer),
                }
            }
            Outcome::Expired { route, .. } => {
                let orderer = attempt.orderer.clone();
                // A date for a later roster is good at once, and may not be for long.
                let has_news = route.as_ref().is_some_and(|it| self.timing.is_news(it));
                self.timing.note_expired(env, attempt.expiry.as_ref(), route.as_ref());
                self.enter(seeking);
                if has_news { self.date_for(env, orderer) } else { self.date_again(env, orderer) }
            }
        }
    }

    /// The orderer has `asked` for a wait, in a refusal that `took` so long to come.
    fn come_back(&mut self, env: &mut Env, orderer: Id, asked: Duration, took: Duration) -> Step {
        // Each refusal doubles the wait, so a crowd thins out to what the orderer can take. But a write that
        // gave up after a change of orderer would end in doubt.
        let (is_write, is_stranded) = (self.is_write(), self.resends.is_stranded());
        let doublings =
            if is_stranded { self.deferrals.min(2) } else { self.deferrals * u32::from(is_write) };
        let mut wait = env.cx.jitter(backoff(asked, doublings)).max(asked);
        let (links, is_patient) = (&env.cx.links, is_write && self.load.open <= PATIENT_WRITES_MAX);
        let write_time = match is_patient {
            // The queue that has lengthened the timeouts will have gone when the orderer takes it.
            true => 2 * links.usual_round_trip(),
            // A timeout that has not been measured since the orderer's line mended says less than this refusal.
            false => links.write_timeout(orderer).min(2 * took + links.stranger_timeout()),
        };
        let spare = (self.deadline - env.cx.pace.real_now()).saturating_sub(2 * write_time);
        let spare = if is_patient { spare.min(self.timing.left(env)) } else { spare };
        if wait >= spare && is_patient && !self.has_had_last_try {
            (wait, self.has_had_last_try) = (asked.max(spare * 2 / 3), true);
        }
        (self.wake_at, self.deferrals) = (env.cx.now + wait, self.deferrals + 1);
        if wait >= spare && !is_stranded {
            self.give_up(env, Failure::Overloaded(Gate::Orderer))
        } else {
            Step::Waiting
        }
    }

    /// If new dates are no help, some clock has to be put right first, or to move on.
    fn date_again(&mut self, env: &mut Env, orderer: Target) -> Step {
        self.expiries += 1;
        if self.expiries == 1 || self.timing.is_too_late(env) {
            return self.date_for(env, orderer);
        }
        self.wake_at = env.cx.now + backoff(HOLD_STEP, self.expiries - 2).min(RETRY_MAX);
        Step::Waiting
    }

    /// No answer will come from the orderer. What only reads can go to another, and a write with no birth can't.
    pub(super) fn abandon(&mut self, env: &mut Env) -> Step {
        let State::Sent(attempt) = &self.state else { return Step::Waiting };
        if self.is_write() && kept("no-second-orderer-after-silence") {
            return Step::Done(Err(Failure::OutcomeUnknown));
        }
        self.start_over(env, Some(attempt.orderer.id()), None)
    }

    /// A write that is called off is sent no more, but waits to hear what became of the attempts that have left.
    pub fn heed_warrant(&mut self, env: &mut Env) -> Step {
        if !self.is_called_off() || matches!(self.state, State::Settling(Some(_))) {
            return Step::Waiting;
        }
        self.serials.iter().for_each(|serial| env.cx.budget.withdraw(*serial));
        self.begin_settling();
        self.give_up(env, Failure::Overdue)
    }

    fn begin_settling(&mut self) {
        if let State::Sent(latest) = std::mem::replace(&mut self.state, State::Settling(None)) {
            self.resends.others.push(latest);
        }
    }

    /// What the client is told if the forward ends here.
    pub fn failure(&self, env: &Env) -> Failure {
        let is_open = matches!(self.state, State::Sent(_)) && self.is_write() || self.resends.is_in_doubt();
        if is_open { Failure::OutcomeUnknown } else { env.why_unavailable(self.id) }
    }

    /// "Not applied" must hold for ever, so it is said only once every attempt has been refused.
    pub(super) fn give_up(&mut self, env: &Env, failure: Failure) -> Step {
        self.await_refusals(env, Some(failure))
    }

    pub(super) fn give_up_as_late(&mut self, env: &Env) -> Step {
        // If the orderer was soon found, its time went before it came here.
        let was_prompt = env.cx.now - self.began < RETRY_MAX || self.expiries > 2;
        self.give_up(env, if was_prompt { Failure::Overdue } else { env.why_unavailable(self.id) })
    }

    /// With no `failure`, it wants another birth.
    fn await_refusals(&mut self, env: &Env, failure: Option<Failure>) -> Step {
        let intent = if failure.is_some() { Intent::Refuse } else { Intent::BeginAnew };
        match (ending(intent, self.resends.open(env)), failure) {
            (Ending::Unknown, _) => Step::Done(Err(Failure::OutcomeUnknown)),
            (Ending::AsIntended, Some(failure)) => Step::Done(Err(failure)),
            _ => {
                self.enter(State::Settling(failure));
                self.wake_at = env.cx.now + env.cx.links.stranger_timeout().clamp(HOLD_STEP, RETRY_MAX);
                Step::Waiting
            }
        }
    }

    pub(super) fn settle(&mut self, env: &mut Env, failure: Option<Failure>) -> Step {
        match (failure, ending(Intent::BeginAnew, self.resends.open(env))) {
            (None, Ending::AsIntended) => self.start_over(env, None, None),
            _ => self.await_refusals(env, failure),
        }
    }
}
