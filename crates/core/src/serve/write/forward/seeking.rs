//! Finding the orderer that a forward should go to.

use super::{Forward, RETRY_MAX, SPARE_COPY_GAP, State, Step};
use crate::context::links::backoff;
use crate::serve::search::{Candidate, likely_orderers};
use crate::serve::write::attempt::Attempt;
use crate::serve::write::target::Target;
use crate::serve::{Env, paths};
use crate::types::{Id, Neighbourhood, Sender, kept};
use crate::wire::{Expiry, Read, Report};

const CANVASSES_PER_IDLE_LOOKUP: u32 = 10;
/// A member with a state sends no route to a reader that assumes some roster, and asks for no bytes.
const ANY_MEMBERS: u32 = 1;

impl Forward {
    fn choose_orderer(&mut self, env: &mut Env) -> Step {
        let State::Seeking { refuser, vouched } = &self.state else { return Step::Waiting };
        let is_untried = |target: &Target| Some(target.id()) != *refuser;
        let relief = Target::relief(env, self.id).filter(|it| is_untried(it) && it.seems_alive(env));
        let orderer = relief.or_else(|| Target::likely_orderer(env, self.id).filter(is_untried));
        match (orderer, vouched) {
            (Some(mut orderer), Some(run)) if orderer.is(run) => {
                orderer.follow(run);
                self.date_for(env, orderer)
            }
            (Some(orderer), _) if orderer.seems_alive(env) => self.date_for(env, orderer),
            _ => Step::Waiting,
        }
    }

    /// A write goes to an orderer only with a deadline that it is likely to be able to check.
    pub(super) fn date_for(&mut self, env: &mut Env, orderer: Target) -> Step {
        if !self.is_write() {
            return self.send(env, orderer, None);
        }
        if let Some(at) = self.resends.others.iter().position(|attempt| attempt.orderer.is_same_run(&orderer))
        {
            self.wake_at = env.cx.now + env.cx.links.write_timeout(orderer.id());
            let attempt = Attempt { orderer, resent_at: env.cx.now, ..self.resends.others.remove(at) };
            self.enter(State::Sent(attempt));
            return Step::Waiting;
        }

        if self.only_asks(env) {
            self.undated = None;
            return self.send(env, orderer, Some(Expiry::ONLY_ASKING));
        }
        match self.timing.expiry_for(env, &orderer, self.began) {
            Some(expiry) => {
                self.undated = None;
                self.send(env, orderer, Some(expiry))
            }
            None => {
                self.undated = Some(orderer);
                Step::Waiting
            }
        }
    }

    pub fn awaits_clock_of(&self, run: &Sender) -> bool {
        self.undated.as_ref().is_some_and(|orderer| orderer.is(run))
    }

    pub fn handle_clock(&mut self, env: &mut Env, from: &Sender) -> Step {
        let Some(mut orderer) = self.undated.take() else { return Step::Waiting };
        orderer.follow(from);
        self.date_for(env, orderer)
    }

    pub(super) fn seek(&mut self, env: &mut Env) -> Step {
        if self.is_write() && self.timing.has_run_out(env) && !self.resends.is_in_doubt() {
            return self.give_up_as_late(env);
        }
        self.timeout_after_spare = None;
        let step = self.choose_orderer(env);
        if step != Step::Waiting || !matches!(self.state, State::Seeking { .. }) {
            return step;
        }
        if let Some(orderer) =
            self.undated.as_ref().filter(|_| self.tries == 0 && !self.timing.lacks_route(env))
        {
            self.wake_at = self.after(env, paths::timeout(env, orderer.id()).min(RETRY_MAX));
            if !paths::is_near(env, orderer.id()) {
                self.timeout_after_spare =
                    Some(std::mem::replace(&mut self.wake_at, env.cx.now + SPARE_COPY_GAP));
            }
        } else {
            self.canvass(env, self.tries > 0);
            self.wake_at = self.after(env, backoff(self.search.timeout(env), self.tries / 16).min(RETRY_MAX));
            let likely = Target::likely_orderer(env, self.id);
            if let Some(orderer) = likely.as_ref().filter(|_| self.tries > 0) {
                let read = Read::of_route(self.tag, self.id, false);
                paths::send_by_relay(env, self.search.answered(), &orderer.contact, read);
                if self.search.has_majority_answered() && !orderer.seems_alive(env) {
                    self.stand_by(env, orderer);
                }
            }
            if let Some(orderer) = self.undated.as_ref().filter(|_| self.tries > 0) {
                let (relay, question) =
                    (orderer.relay(env, self.id, self.tries), orderer.clock_question(env, self.id));
                paths::send_by_relay(env, relay.into_iter(), &orderer.contact, question);
            }
            // Its reading can come while the members are asked.
            if let Some(orderer) = likely.filter(|_| self.is_write()) {
                self.timing.ask_for_reading(env, &orderer);
            }
        }
        self.tries += 1;
        Step::Waiting
    }

    /// Asks the members who the orderer is. If it has been silent, that also makes them check on it.
    pub(super) fn canvass(&mut self, env: &mut Env, orderer_silent: bool) {
        let has_hint = self.search.recall(env, self.id);
        let is_misled = !self.has_met_holder && self.search.add_others_if_misled(env, self.id);
        self.canvasses += 1;
        // A lookup seldom finds more than a holder can tell, and it goes to the node that is likeliest to be swamped.
        let is_idle =
            self.has_met_holder || self.search.has_full_lines(env) || env.is_likely_beyond_a_cut(self.id);
        let gap = if is_idle { CANVASSES_PER_IDLE_LOOKUP } else { 2 };
        if (!has_hint && !self.has_met_holder || self.canvasses.is_multiple_of(gap))
            && self.search.may_dig(env.cx.now)
        {
            self.search.look_up(env, self.tag, self.id);
        }
        let orderer = match &self.state {
            State::Sent(attempt) => Some(attempt.orderer.boot),
            // Its date may have to name the epoch, and members that agree on the orderer would send no route.
            _ if self.undated.is_some()
                && env.likely_route(self.id).is_none()
                && kept("an-undated-write-asks-for-a-route") =>
            {
                None
            }
            _ => Target::likely_orderer(env, self.id).map(|orderer| orderer.boot),
        };
        // All must hear of a silence, but a route from each would fill a busy key's members' lines.
        let read = Read { orderer, ..Read::of_route(self.tag, self.id, orderer_silent) };
        let needless = self.search.needless(env, self.canvasses);
        let is_guided = has_hint && !is_misled && self.is_write();
        let guides = self.search.guides(self.id, self.canvasses, &needless).filter(|_| is_guided);
        let is_guide = |node: &Candidate| guides.is_none_or(|guides| guides.contains(&node.id()));
        let is_needed = |node: &Candidate| !needless.contains(&node.id());
        self.search.canvass(env, read, |node| is_needed(node) && is_guide(node));
        self.search
            .canvass(env, Read { assumed: ANY_MEMBERS, ..read }, |node| is_needed(node) && !is_guide(node));
    }

    fn canvass_the_rest(&mut self, env: &mut Env) {
        self.search.canvass(env, Read::of_route(self.tag, self.id, false), |member| member.is_unasked());
    }

    /// Looks for the orderer again. The latest attempt stays open only if the caller has kept it.
    pub(super) fn start_over(&mut self, env: &mut Env, refuser: Option<Id>, vouched: Option<Sender>) -> Step {
        env.cx.counters.redirected_writes += 1;
        self.enter(State::Seeking { refuser, vouched });
        self.seek(env)
    }

    /// Sends a write that has a birth on to a later orderer, if `from` has told of one.
    pub(super) fn follow_orderer(&mut self, env: &mut Env, from: &Sender) -> Step {
        let likely = Target::likely_orderer(env, self.id);
        let is_overtaken = |attempt: &Attempt| {
            let is_next =
                |it: &Target| it.ballot > attempt.orderer.ballot && !it.is_same_run(&attempt.orderer);
            let is_relief =
                || Target::relief(env, self.id).is_some_and(|it| it.is_same_run(&attempt.orderer));
            attempt.resend.is_some() && likely.as_ref().is_some_and(is_next) && !is_relief()
        };
        match &mut self.state {
            State::Seeking { vouched, .. } => {
                if likely.is_some_and(|orderer| orderer.id() == from.id()) {
                    *vouched = Some(*from);
                }
                self.choose_orderer(env)
            }
            State::Sent(attempt) if is_overtaken(attempt) => {
                self.resends.others.push(attempt.clone());
                self.start_over(env, None, Some(*from))
            }
            _ => Step::Waiting,
        }
    }

    pub fn handle_found(&mut self, env: &mut Env, found: &Option<Neighbourhood>) -> Step {
        self.search.add_found(env, found);
        // The successor has just answered in person. Its word on another will do for a write that can be sent again.
        if let Some(around) = found
            && let Some(orderer) = likely_orderers(env, around).first()
            && let State::Seeking { refuser: None, .. } = self.state
            && env.likely_route(self.id).is_none()
        {
            return self.date_for(env, Target::of(orderer));
        }
        self.canvass_the_rest(env);
        Step::Waiting
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: &Report) -> Step {
        self.search.note_answer(env, from);
        self.has_met_holder |= report.state.is_some();
        report.state.iter().for_each(|state| self.timing.note_holder(env, from.id(), state));
        if let Some(route) = report.route.as_ref().filter(|route| route.roster.is_well_formed()) {
            self.search.add_route(env, route);
            self.canvass_the_rest(env);
        }
        if let State::Sent(attempt) = &mut self.state {
            attempt.handle_report(from, report);
        }
        self.follow_orderer(env, from)
    }
}
