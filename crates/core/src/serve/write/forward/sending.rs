//! Making a forward's attempts, and sending their copies.

use std::time::Duration;

use super::{Forward, RETRY_MAX, SPARE_COPY_GAP, State, Step};
use crate::context::links::backoff;
use crate::context::parcels::Parcel;
use crate::context::uplink::QUEUE_TIME_MAX;
use crate::serve::write::attempt::Attempt;
use crate::serve::write::target::Target;
use crate::serve::{Env, paths};
use crate::types::{Boot, Mode, kept, ms};
use crate::wire::{Expiry, Letter, Message, Read, Resend, Submit};

const SHORT_LEN_MAX: usize = 3000;
/// An heir holds a write for 2 s, and its refusal must be back by the deadline.
const STANDBY_TIME_MIN: Duration = ms(2800);

impl Forward {
    /// `None` if the write might then take effect twice. `silent` is the orderer whose heir it is for.
    fn next_attempt(
        &mut self,
        env: &mut Env,
        orderer: Target,
        expiry: Option<Expiry>,
        silent: Option<Boot>,
    ) -> Option<Attempt> {
        let is_alone = !matches!(self.state, State::Sent(_)) && !self.resends.is_in_doubt();
        let birth = self.is_write().then(|| self.resends.birth_for(env, self.id, is_alone)).flatten();
        if birth.is_none() && (!is_alone || silent.is_some()) {
            return None;
        }
        if !is_alone {
            env.cx.modes.note(Mode::WriteResent);
        }
        let serial =
            if self.serials.is_empty() { self.tag } else { env.cx.next_serials(self.command.places()) };
        self.serials.push(serial);
        let after = if kept("attempts-share-an-id") { serial - self.tag } else { 0 };
        let resend = birth.map(|birth| Resend { after, birth, silent });
        Some(Attempt {
            withheld: self.timing.withheld(env, self.began),
            ..Attempt::new(env, serial, orderer, expiry, resend)
        })
    }

    /// Gives the write to a silent orderer's likely heir, which applies it as soon as it has taken over.
    pub(super) fn stand_by(&mut self, env: &mut Env, silent: &Target) {
        if let Some(attempt) = self.resends.others.iter().find(|it| it.stands_by_for() == Some(silent.boot)) {
            return env.cx.send(&attempt.orderer.contact, self.compose(attempt));
        }
        let is_worth_it = self.is_write()
            && self.submit_len() <= SHORT_LEN_MAX
            && self.deadline - env.cx.pace.real_now() >= STANDBY_TIME_MIN
            && !self.timing.is_too_late(env);
        if is_worth_it
            && let Some(heir) = silent.heir(env, self.id)
            && self.resends.others.iter().all(|attempt| !attempt.orderer.is_same_run(&heir))
            && let expiry @ Some(_) = self.timing.expiry_for(env, &heir, self.began)
            && let Some(attempt) = self.next_attempt(env, heir, expiry, Some(silent.boot))
        {
            env.cx.send(&attempt.orderer.contact, self.compose(&attempt));
            self.resends.others.push(attempt);
        }
    }

    /// Begins an attempt, unless it is too late to.
    pub(super) fn send(&mut self, env: &mut Env, orderer: Target, expiry: Option<Expiry>) -> Step {
        if self.timing.is_too_late(env) && !self.only_asks(env) {
            return self.give_up_as_late(env);
        }
        if !self.has_room(env, &orderer.contact) {
            return self.hold(env);
        }
        let Some(attempt) = self.next_attempt(env, orderer, expiry, None) else { return Step::Waiting };
        self.enter(State::Sent(attempt));
        self.submit(env);
        let wants_spare = self.is_write() && self.submit_len() <= SHORT_LEN_MAX;
        if let State::Sent(attempt) = &self.state
            && wants_spare
            && !paths::is_near(env, attempt.orderer.id())
        {
            self.timeout_after_spare = Some(self.wake_at);
            self.wake_at = env.cx.now + SPARE_COPY_GAP;
        }
        Step::Waiting
    }

    /// What each copy of the request weighs.
    fn submit_len(&self) -> usize {
        match (&self.state, &self.parcel) {
            (State::Sent(_), Some(parcel)) => self.command.len() - parcel.len(),
            _ => self.command.len(),
        }
    }

    pub(super) fn compose(&self, attempt: &Attempt) -> Message {
        let mut command = self.command.clone();
        for write in command.writes_mut() {
            write.tag = write.tag.map(|tag| tag.expiring_sooner_by(attempt.withheld));
        }
        let submit = Submit {
            serial: attempt.serial,
            open_from: self.load.open_from,
            orderer: (attempt.orderer.boot, attempt.orderer.peer.incarnation),
            command,
            expiry: attempt.expiry.clone(),
            resend: attempt.resend,
        };
        Parcel::wrap(self.parcel.as_ref(), Letter::Submit(submit))
    }

    fn submit(&mut self, env: &mut Env) {
        let State::Sent(attempt) = &mut self.state else { return };
        let last_sent_at = std::mem::replace(&mut attempt.resent_at, env.cx.now);
        let State::Sent(attempt) = &self.state else { return };
        let (orderer, submit) = (&attempt.orderer, self.compose(attempt));
        if self.tries == 0 {
            env.cx.send_value(&orderer.contact, self.submit_len(), submit);
        } else {
            // The transport may be trying for nothing, which a short question finds out as well as a long copy would.
            // But it may be busy with other writes, and only a copy has the orderer repeat an answer that was lost.
            let is_on_its_way = self.submit_len() > SHORT_LEN_MAX
                && (self.tries % 2 == 1
                    || env.cx.uplink.wait_before(&orderer.contact, self.submit_len()) > QUEUE_TIME_MAX)
                && env.cx.uplink.is_sending_to(orderer.id())
                && env.cx.links.detour(orderer.id(), env.cx.now).is_none();
            let message =
                if is_on_its_way { Read::of_route(self.tag, self.id, false).into() } else { submit };
            // An orderer that has answered, and is still heard, is only busy. A relay would double what it sends.
            let is_reached = self.search.answered().any(|it| it.id() == orderer.id())
                && attempt.heard_at(env) > last_sent_at;
            let relay = orderer
                .relay(env, self.id, self.tries)
                .filter(|_| !is_reached || self.tries.is_multiple_of(4));
            paths::send_by_relay(env, relay.into_iter(), &orderer.contact, message.clone());
            env.cx.send(&orderer.contact, message);
        }
        let transfer = match &self.parcel {
            Some(parcel) => parcel.spread(env.cx, &orderer.with_fellows(env, self.id)),
            None => env.cx.time_to_send(self.command.len(), env.cx.config.replicas.into()),
        };
        // A node that sends only bundles has measured no far path, and a second copy of one is dear.
        let way = if self.bundled().is_empty() { ms(0) } else { env.cx.links.timeout_for(&orderer.peer) };
        let timeout = env.cx.links.write_timeout(orderer.id());
        self.wake_at =
            self.after(env, backoff(timeout, self.tries / 3).min(RETRY_MAX.max(timeout))) + way + transfer;
    }

    pub(super) fn resend(&mut self, env: &mut Env) -> Step {
        let State::Sent(attempt) = &self.state else { return Step::Waiting };
        if let Some(look_at) = self.coming_page.and_then(|page| page.next_look(env)) {
            self.wake_at = look_at;
            return Step::Waiting;
        }
        if self.tries > 2 && attempt.is_deserted(env) && attempt.resend.is_none() {
            env.ring.suspect(env.cx, &attempt.orderer.peer);
            if !self.is_write() || attempt.is_past_hope(env) {
                return self.abandon(env);
            }
        }
        let is_silent = attempt.heard_at(env) <= attempt.resent_at;
        if is_silent && !env.cx.is_me(&attempt.orderer.peer) {
            env.cx.links.note_unanswered(attempt.orderer.id(), env.cx.now);
        }
        if is_silent && attempt.resend.is_some() {
            self.stand_by(env, &attempt.orderer.clone());
        }
        self.tries += 1;
        // An orderer that is heard from may be deaf, but is likelier to be overloaded, and to need no canvass on top.
        if is_silent || self.tries.is_multiple_of(2) {
            self.canvass(env, true);
        }
        self.submit(env);
        Step::Waiting
    }
}
