//! A member's answers to gets: when to answer, and how much to send. None of it bears on what is true.

mod heat;
mod rereads;

use self::heat::{Heat, Treatment};
use self::rereads::Rereads;
use crate::replica::env::Env;
use crate::replica::member::record_unless_had;
use crate::types::{Contact, Mode, codec, fingerprint};
use crate::wire::{Content, Grant, Read, Report, Route, SHORT_MESSAGE_LEN, ToEntry};

#[derive(Default)]
pub(super) struct Reads {
    heat: Heat,
    rereads: Rereads,
}

impl Reads {
    /// Answers again the reads that came while their spans were changing hands. Returns whether there were any.
    pub fn reread(&mut self, env: &mut Env) -> bool {
        let due = self.rereads.take_due(&env.disk.slots, env.cx.now);
        due.iter().for_each(|(reader, request)| self.read(env, reader, *request));
        !due.is_empty()
    }

    pub fn read(&mut self, env: &mut Env, from: &Contact, read: Read) {
        if env.cx.links.is_on_one_network() {
            answer(env, from, read, None);
            return;
        }
        let (treatment, grant) = self.heat.admit(env.cx, from.id(), &read, env.ring.listed_peer_count());
        let (len, record_len) = match treatment {
            Treatment::Answer => {
                self.rereads.note(&env.disk.slots, from, read, env.cx.now);
                answer(env, from, read, grant)
            }
            Treatment::Refuse => {
                env.cx.modes.note(Mode::FloodedKey);
                env.cx.send(from, ToEntry::Report(Report::empty(read.tag, grant)));
                (0, None)
            }
            Treatment::Ignore => return env.cx.modes.note(Mode::SpentKey),
        };
        self.heat.charge(env.cx, &read, SHORT_MESSAGE_LEN + len, record_len);
    }
}

/// Returns the bytes that the report has beyond a short message, and the length of the key's record.
fn answer(env: &mut Env, to: &Contact, read: Read, grant: Option<Grant>) -> (usize, Option<usize>) {
    let Some(own) = env.disk.cell(read.id) else { return (0, None) };
    grant.iter().for_each(|_| env.cx.modes.note(Mode::HotKey));
    let mut report = Report::empty(read.tag, grant);
    report.void_proof = read.owner_silent.then(|| env.marks.latest(read.id)).flatten();
    let (holding, barrier) = env.disk.holding_to_report(read.id);
    let mut is_assumed_right = false;
    if let Some(holding) = holding.cloned() {
        report.is_blank = holding.blank;
        if let Some((state, cell)) = holding.report(&env.cx.me, || own) {
            is_assumed_right = read.assumed == fingerprint(holding.roster.seats.iter().map(|seat| seat.id()));
            report.state = Some(state);
            report.record = record_unless_had(cell, state.content, read.have)
                .filter(|record| record.len() <= read.len_max as usize);
        } else if holding.seal_state.seal.is_some() && holding.superseded.is_none() {
            report.sealed = Some(holding.roster.epoch);
        }
    }
    // A route is five reports long. Of the members that have a state, only those that were asked for bytes send it.
    let wants_route = read.assumed == 0 || report.state.is_none() || read.len_max > 0;
    if wants_route && !is_assumed_right {
        let is_news = |route: &Route| {
            read.assumed != fingerprint(route.roster.seats.iter().map(|seat| seat.id()))
                || !route.roster.serving
        };
        report.route = env.known_route(read.id).filter(is_news);
    }
    let len = report.record.as_ref().map_or(0, |record| record.len())
        + report.route.as_ref().map_or(0, codec::encoded_len);
    let record_len = report.state.map(|state| match state.content {
        Content::Present { len, .. } => len as usize,
        Content::Absent | Content::Unknown => 0,
    });
    env.send_synced(barrier, to, ToEntry::Report(report));
    (len, record_len)
}
