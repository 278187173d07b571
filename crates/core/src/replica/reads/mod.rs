//! A member's answers to gets: when to answer, and how much to send. None of it bears on what is true.

mod backlog;
mod crowd;
mod heat;
mod peeks;
mod rate;
mod rereads;
mod versions;
pub(super) mod vouches;

use self::backlog::{Backlog, Waiting};
use self::heat::{Admitted, Heat, Treatment};
use self::rereads::Rereads;
use self::versions::Versions;
use crate::context::budget::REPLIES_HELD;
use crate::replica::disk::Barrier;
use crate::replica::env::Env;
use crate::replica::member::record_unless_had;
use crate::types::{Contact, Id, Mode, Record, Roster, Time, fingerprint};
use crate::wire::{Read, Report, SHORT_MESSAGE_LEN, ToEntry};

/// Why a report is made now.
#[derive(Clone, Copy, PartialEq)]
enum Occasion {
    Arrival,
    /// A write has overtaken the last one.
    Repeat,
    /// The line has room at last.
    Backlog,
}

#[derive(Default)]
pub(super) struct Reads {
    heat: Heat,
    backlog: Backlog,
    rereads: Rereads,
    versions: Versions,
    pub wishes: vouches::Wishes,
    /// Far readers' reads that a write has just overtaken.
    overtaken: Vec<(Contact, Read)>,
}

impl Reads {
    /// Answers again the reads that came while their spans were changing hands, or before their keys, and those that waited
    /// for the line. Returns whether there were any.
    pub fn reread(&mut self, env: &mut Env) -> bool {
        let due = self.rereads.take_due(&env.disk.slots, env.cx.now);
        due.iter().for_each(|(reader, request)| self.read(env, reader, *request));
        let overtaken = std::mem::take(&mut self.overtaken);
        overtaken.iter().for_each(|(reader, request)| self.answer(env, reader, *request, true));
        self.work_off_backlog(env) || !due.is_empty() || !overtaken.is_empty()
    }

    fn is_full(&self, env: &Env) -> bool {
        !self.backlog.is_empty() || !env.cx.budget.has_room_for_replies(0)
    }

    fn work_off_backlog(&mut self, env: &mut Env) -> bool {
        let mut has_answered = false;
        while !self.backlog.is_empty() {
            if !env.cx.budget.has_room_for_replies(env.cx.budget.expected_len()) {
                env.cx.wake_after(REPLIES_HELD);
                break;
            }
            let Some(Waiting { reader, read, admitted, .. }) = self.backlog.pop(env.cx.now) else { break };
            self.report(env, &reader, read, admitted, Occasion::Backlog);
            has_answered = true;
        }
        has_answered
    }

    pub fn drop_versions(&mut self) {
        self.versions = Versions::default();
    }

    pub fn note_write(&mut self, id: Id, now: Time) {
        self.rereads.note_write(id);
        self.overtaken.extend(self.versions.note_write(id, now));
    }

    pub fn read(&mut self, env: &mut Env, from: &Contact, read: Read) {
        if !(read.is_spare && env.ring.must_shed(env.cx)) {
            self.answer(env, from, read, false);
        }
    }

    fn answer(&mut self, env: &mut Env, from: &Contact, read: Read, is_repeat: bool) {
        let (treatment, grant) = match env.cx.links.policy().meters_uplink {
            true => self.heat.admit(env.cx, from.id(), &read, env.ring.listed_peer_count(), is_repeat),
            false => (Treatment::Answer, None),
        };
        let grant = grant.map(|it| if env.ring.must_shed(env.cx) { heat::cut_back(env.cx, it) } else { it });
        if is_repeat && !matches!(treatment, Treatment::AnswerOften { .. }) {
            return;
        }
        grant.iter().for_each(|_| env.cx.modes.note(Mode::HotKey));
        let must_wait = self.is_full(env) && read.is_for_get() && from.key != env.cx.me.contact.key;
        match treatment {
            Treatment::Ignore => env.cx.modes.note(Mode::SpentKey),
            Treatment::Refuse => {
                let refusal = Report::empty(read.tag, grant);
                env.cx.modes.note(Mode::FloodedKey);
                self.heat.charge(env.cx, &read, &refusal);
                env.cx.send(from, ToEntry::Report(refusal));
            }
            _ if must_wait && is_repeat => {}
            _ if must_wait => self.backlog.add(*from, read, (treatment, grant), env.cx.now),
            _ if is_repeat => self.report(env, from, read, (treatment, grant), Occasion::Repeat),
            _ => self.report(env, from, read, (treatment, grant), Occasion::Arrival),
        }
    }

    fn report(&mut self, env: &mut Env, from: &Contact, read: Read, admitted: Admitted, occasion: Occasion) {
        let ((treatment, grant), is_repeat) = (admitted, occasion == Occasion::Repeat);
        let is_line_full = occasion == Occasion::Backlog || self.is_full(env);
        let mut report = Report { is_line_full, ..Report::empty(read.tag, grant) };
        let Some(barrier) = fill_in(env, &read, &mut report) else { return };
        // A route would take the report to the back of the queue. A reader that needs one assumes nothing.
        if is_line_full && read.assumed != 0 && (report.state.is_some() || report.sealed_state.is_some()) {
            report.route = None;
        }
        let (mut len_max, own) = (read.len_max, report.record.as_ref().map(|it| (it.version, it.sum)));
        if let Treatment::AnswerOften { has_room } = treatment {
            let short_max = env.cx.config.tuning.short_record_max;
            let short = report.record.as_ref().filter(|record| env.cx.config.tuning.is_short(record));
            // The reader of a restless key can't know whose version it will need.
            let noted = Read { is_far: read.is_far && !is_repeat, ..read };
            let is_at_ease = !report.is_line_full
                && (has_room || read.is_far && grant.is_none_or(|grant| grant.strain().is_zero()));
            match self.versions.note(from, noted, short, env.cx.now) {
                true if is_repeat => len_max = 0,
                true if is_at_ease => len_max = short_max,
                _ => {}
            }
            let is_due = short.is_some_and(|record| len_max > 0 && Some(record.version) != read.have);
            if is_due
                && read.readers.is_some()
                && read.want.is_none()
                // The get that a repeat is for may have ended, and the record then be dropped.
                && !is_repeat
                && self.versions.is_repeat(read.id, from.id(), env.cx.now)
            {
                len_max = 0;
            }
            report.record = read.want.and_then(|it| self.versions.get(read.id, it)).or(report.record);
        }
        report.record.take_if(|record| Some(record.version) == read.have || record.len() > len_max as usize);
        // The reader asks again, of this member or another.
        report.record.take_if(|record| !env.cx.has_room_for_value(from, record.len()));
        let sent = report.record.as_ref().map(|record| record.version);
        report.sum = own.and_then(|(version, sum)| sum.filter(|_| Some(version) != sent));
        report.record.iter().for_each(|record| env.cx.note_value(from, record.len()));
        if occasion == Occasion::Backlog {
            env.cx.budget.expect(SHORT_MESSAGE_LEN + report.record.as_ref().map_or(0, Record::len));
        }
        if env.cx.links.policy().meters_uplink {
            self.heat.charge(env.cx, &read, &report);
            self.rereads.note(&env.disk.slots, from, (read, &report), env.cx.now);
        }
        env.send_synced(barrier, from, ToEntry::Report(report));
    }
}

/// Puts what this node holds into a report, and returns what must be synced before it is sent.
fn fill_in(env: &mut Env, read: &Read, report: &mut Report) -> Option<Barrier> {
    let mut own = env.disk.cell(read.id)?;
    let is_assumed = |roster: &Roster| read.assumed == fingerprint(roster.seats.iter().map(|seat| seat.id()));
    let (holding, barrier) = env.disk.holding_to_report(read.id);
    if let Some(holding) = holding {
        report.is_blank = holding.blank;
        if let Some((state, cell)) = holding.report(&env.cx.me, || std::mem::take(&mut own)) {
            (report.state, report.record) = (Some(state), record_unless_had(cell, state.content, None));
            // A route is five reports long, so a member with a state sends it only if it was asked for bytes.
            let knows_orderer = read.orderer == Some(holding.roster.orderer(holding.promised).1);
            if knows_orderer || is_assumed(&holding.roster) || read.len_max == 0 && read.assumed != 0 {
                return Some(barrier);
            }
        } else if holding.seal_state.seal.is_some() && holding.superseded.is_none() {
            report.sealed = Some(holding.roster.epoch);
            if let Some((sealed, cell)) = holding.report_under_seal(&env.cx.me, own) {
                report.record = record_unless_had(cell, sealed.state.content, None);
                report.sealed_state = Some(sealed.into());
            }
        }
    }
    report.route =
        env.known_route(read.id).filter(|route| !is_assumed(&route.roster) || !route.roster.serving);
    Some(barrier)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::env::Bench;
    use crate::types::ms;
    use crate::wire::Message;

    /// The last reply to many such reads of one key.
    fn reply(is_upheaval: bool, strain_ms: u64, is_spare: bool) -> Option<Report> {
        let (mut bench, mut reads) = (Bench::new(), Reads::default());
        is_upheaval.then(|| bench.ring.stage_upheaval(&mut bench.cx));
        bench.cx.links.strain = ms(strain_ms);
        let tuning = &mut bench.cx.config.tuning;
        (tuning.crowded_ring_min, tuning.crowd_reads, tuning.hot_key_reads) = (0, 0, 0);
        let read = Read { is_spare, ..Read::of_route(1, Id(1), false) };
        (0..20).for_each(|_| reads.read(&mut bench.env(), &Bench::contact(2), read));
        match bench.cx.outbox.drain().next()?.1.pop()? {
            Message::Entry(ToEntry::Report(report)) => Some(report),
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn only_a_member_that_is_behind_in_an_upheaval_ignores_reads_and_only_spare_ones() {
        let cases = [(true, 300, true), (true, 300, false), (true, 20, true), (false, 300, true)];
        assert_eq!(cases.map(|(a, b, c)| reply(a, b, c).is_some()), [false, true, true, true]);
    }

    #[test]
    fn such_a_member_grants_a_hub_one_read_a_round_and_others_none() {
        let [prompt, behind] = [0, 300].map(|strain| reply(true, strain, false).unwrap().grant.unwrap());
        assert!(prompt.gap_ms < 300 && prompt.direct > 0, "{prompt:?}");
        assert_eq!((behind.gap_ms, behind.direct), (300, 0));
    }
}
