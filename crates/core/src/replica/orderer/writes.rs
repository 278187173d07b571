//! Writes at the orderer: apply each to its key's tip, and propose the result.
//!
//! A key's *tip* is its state in the orderer's own copy, which may not be chosen yet.

use std::time::Duration;

use super::claim::Claim;
use super::client::Client;
use super::expiry::expired;
use super::proposals::OVERHEAD;
use super::requests::{Job, Requests};
use super::strides::Stride;
use crate::context::parcels::Parcel;
use crate::context::uplink::{DATAGRAMS_LEN_MAX, QUEUE_TIME_MAX};
use crate::replica::env::Env;
use crate::rules::apply::{Applied, Declined, Origin, apply};
use crate::types::{
    Birth, Change, Id, Mode, Peer, Record, Sender, TagRefusal, Version, Written, kept, majority, ms,
};
use crate::wire::{Accept, Class, Command, Outcome, ReceiptOrder};

/// A write that has been applied may wait to be sent for one part in so many of the time that it has left.
const QUEUE_PARTS: u32 = 5;
const UNCHANGED_PARTS: u32 = 4;
/// A key takes no more writes while its latest will not be sent for so long.
const TURN_WAIT_MAX: Duration = ms(500);
const BACKLOG_MIN: Duration = ms(30);
/// One sender's old values may take one part in so many of the memory for requests.
const KEPT_PARTS: usize = 3;

impl Requests {
    /// Whether the key's next state would soon leave for a quorum, and its old value for the client. Once a write
    /// has been applied, a wait can only make it end in doubt.
    pub fn has_room_for(&self, env: &Env, claim: &Claim, job: &Job, tip: Option<&Record>) -> bool {
        let (sender, old_len) = (job.client.sender, tip.map_or(0, Record::len));
        let write = if let Command::Write(write) = &job.command { Some(write) } else { None };
        let tip = tip.filter(|tip| !tip.is_grave());
        let is_change = write.is_some_and(|write| write.applies_to(tip));
        let keeps_old = !is_change || write.is_some_and(|write| matches!(write.change, Change::Edit(_)));
        let new_len = if is_change { job.len - OVERHEAD } else { 0 };
        let sent_len = Parcel::message_len(env.cx, new_len + if keeps_old { old_len } else { 0 });
        let sent_len = sent_len.max(job.client.bundle_len());
        let returned_len = write.map_or(tip, |write| write.previous(tip)).map_or(0, Record::len);
        let time_max = (job.expires_at - env.cx.pace.real_now()) / QUEUE_PARTS;
        // To write a record again costs its client nothing, so that must leave room for what does.
        let wait_max =
            time_max.min(if is_change { QUEUE_TIME_MAX } else { QUEUE_TIME_MAX / UNCHANGED_PARTS });
        let is_soon =
            |seat: &&Peer| env.cx.is_me(seat) || env.cx.wait_before(&seat.contact, sent_len) <= wait_max;
        let can_return = returned_len <= DATAGRAMS_LEN_MAX
            || env.cx.has_room_for_value(&sender.contact, returned_len)
                && self.sessions.kept_len(sender.boot)
                    < env.cx.config.tuning.orderer_held_len_max / KEPT_PARTS;
        can_return
            && !self.proposals.is_backed_up(job.id)
            && claim.roster.seats.iter().filter(is_soon).count() >= majority(claim.roster.seats.len())
            && self.proposals.next_turn(job.id) - env.cx.now <= time_max.min(TURN_WAIT_MAX)
    }

    /// Deletes a grave, as a write whose client is this node.
    pub fn purge(&mut self, env: &mut Env, claim: &mut Claim, id: Id) {
        let sender = Sender::new(env.cx.me.contact, env.cx.me.boot);
        let client = Client { sender, serial: env.cx.next_serial(), bundle: None };
        let order = claim.order(claim.span, client.serial);
        claim.owe_pass(env.cx.now);
        let accept = Accept::new(order, id, None);
        self.proposals.add(env, claim, (Stride::default(), accept), (client, as_read(None)));
    }

    /// Every answer is a write, even of an unchanged tip: only a quorum can say that the tip stands.
    pub fn propose(&mut self, env: &mut Env, claim: &mut Claim, job: Job, tip: Option<Record>) {
        let Job { client, id, ref command, .. } = job;
        if let Command::Write(write) = command {
            env.cx.activity.note_write(client.sender.contact, write.change == Change::Delete);
        }
        // Only a write's attempt is proposed at most once, so only its receipts are all for one proposal.
        let is_unique = matches!(command, Command::Write(_));
        let before = tip.as_ref().map(Record::name);
        let (record, written) = match next_tip(env, claim, &job, tip.clone()) {
            Ok(applied) => applied,
            Err(refusal)
                if is_for_want_of_notes(&job, &refusal)
                    && tip.as_ref().is_some_and(|tip| self.recalls.ask(env, claim, &job, tip)) =>
            {
                return self.hold(env, job);
            }
            Err(refusal) => return self.answer(env, client, *refusal),
        };
        if !claim.admits_change(env, tip.as_ref(), record.as_ref()) {
            // As with a put: a spent member soon loses its seat if the ring can spare it.
            return match claim.bearings.is_ring_short_of_hosts {
                true => self.answer(env, client, Outcome::NoRoom),
                false => self.hold(env, job),
            };
        }
        let states = [tip.as_ref(), record.as_ref()];
        if job.date().is_some_and(|date| !self.overtaking.admits(env.cx, claim, date, id, states)) {
            return self.answer(env, client, expired(env.cx));
        }
        if !kept("no-answer-from-memory") && !written.applied {
            return self.answer(env, client, Outcome::Written(written));
        }
        if let (Some(old), Some(new)) = (&tip, &record) {
            self.replaced.note_write(env.cx.now, claim, id, old, new);
        }
        let entry = client.sender.contact;
        // Receipts save half a round trip, which is not worth their cost on one network, in a bundle, on a full
        // uplink, or behind a backlog, where they are most of an accept.
        let wants_receipts = is_unique
            && client.bundle.is_none()
            && written.previous.is_none()
            && env.cx.budget.has_room(Class::Write)
            && self.proposals.next_turn(id) - env.cx.now <= BACKLOG_MIN
            && !env.cx.links.is_near(entry.id());
        let receipt =
            wants_receipts.then(|| ReceiptOrder { entry, serial: client.serial, written: written.clone() });
        let may_be_asked_again = |old: &&Record| job.resend.is_some() && old.is_short();
        let salt = record
            .as_ref()
            .filter(|it| Some(it.name()) != before)
            .and_then(|it| Some(it.trail.as_ref()?.salt));
        let swapped = Vec::from_iter(salt.zip(written.previous.as_ref().filter(may_be_asked_again).cloned()));
        if record.is_none() {
            claim.owe_pass(env.cx.now);
        }
        let order = claim.order(claim.span, env.cx.next_serial());
        self.proposals.add(
            env,
            claim,
            (
                Stride::of(command, tip.as_ref(), record.as_ref()),
                Accept {
                    receipts: receipt.into_iter().collect(),
                    swapped,
                    is_bundled: client.bundle.is_some(),
                    ..Accept::new(order, id, record.map(|it| env.disk.summed(it)))
                },
            ),
            (client, written),
        );
    }
}

/// A first attempt is not worth the wait, as it can take another birth.
fn is_for_want_of_notes(job: &Job, refusal: &Outcome) -> bool {
    match (refusal, job.resend) {
        (Outcome::Misborn { due: Some(due), .. }, Some(resend)) => {
            resend.after > 0 && resend.birth.at < due.at
        }
        _ => *refusal == Outcome::Tag(TagRefusal::CannotTell),
    }
}

/// The key's next state, or why this attempt is refused.
fn next_tip(
    env: &mut Env,
    claim: &mut Claim,
    job: &Job,
    tip: Option<Record>,
) -> Result<Applied, Box<Outcome>> {
    let Command::Write(write) = &job.command else { return Ok((tip.clone(), as_read(tip))) };
    let (after, birth) = job.resend.map_or((0, None), |resend| (resend.after, Some(resend.birth)));
    let id = Version { boot: job.client.sender.boot, serial: job.client.serial.wrapping_sub(after) };
    let Some(turn) = claim.take_turn(env, write, (birth, job.expires_at), tip.as_ref()) else {
        return Err(Outcome::Tag(TagRefusal::NoTrails).into());
    };
    env.cx.modes.note(Mode::TrailLeft);
    let recalled = tip.as_ref().and_then(|tip| env.dropped.recall(env.cx.now, (job.id, tip), id, write.tag));
    recalled.iter().for_each(|_| env.cx.modes.note(Mode::NoteRecalled));
    let origin = Origin { id, birth, recalled };
    if job.only_asks() && origin.note_in(tip.as_ref()).is_none() {
        return Err(expired(env.cx).into());
    }
    apply(write, origin, tip, turn).map_err(|declined| match declined {
        Declined::Tag(refusal) => Outcome::Tag(refusal).into(),
        Declined::Misborn(floor) => {
            let clock = claim.ticker.clock();
            let at = floor.max(clock.unwrap_or(turn.births_until));
            Outcome::Misborn { due: Some(Birth { at, recovered_at: turn.timeline.recovered_at }), clock }
                .into()
        }
    })
}

pub(super) fn as_read(tip: Option<Record>) -> Written {
    let previous = tip.and_then(Record::for_readers);
    let (version, existed) = (previous.as_ref().map(|record| record.version), Some(previous.is_some()));
    Written { applied: false, version, existed, previous, edited: None }
}
