//! A member's answers to gets: when to answer, and how much to send. None of it bears on what is true.

mod heat;
mod rereads;

use self::heat::{Heat, Level};
use self::rereads::Rereads;
use crate::replica::env::Env;
use crate::replica::member::record_unless_had;
use crate::types::{Contact, Mode, fingerprint};
use crate::wire::{Read, Report, ToEntry};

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
        let heat = match env.cx.links.is_on_one_network() {
            true => Level::Calm,
            false => {
                self.heat.note_read(&env.cx.config.tuning, read.id, env.cx.now, env.ring.known_peer_count())
            }
        };
        match heat {
            Level::Calm => {}
            Level::Hot => env.cx.modes.note(Mode::HotKey),
            Level::Flooded => env.cx.modes.note(Mode::FloodedKey),
            Level::Spent => env.cx.modes.note(Mode::SpentKey),
        }
        if heat == Level::Spent && read.may_be_shed {
            return;
        }
        let is_hot = heat >= Level::Hot;
        if !is_hot && !env.cx.links.is_on_one_network() {
            self.rereads.note(&env.disk.slots, from, read, env.cx.now);
        }
        let is_sparing =
            heat == Level::Flooded && read.may_be_shed || is_hot && !self.heat.has_room(env.cx.now);
        // Each reader asks one member for the record whatever its length, and that is enough.
        let len_max = if is_sparing && read.len_max < u32::MAX { 0 } else { read.len_max as usize };
        let void_proof = read.owner_silent.then(|| env.marks.latest(read.id)).flatten();
        let (holding, barrier) = env.disk.holding_to_report(read.id);
        let holding = holding.cloned();
        let is_blank = holding.as_ref().is_some_and(|holding| holding.blank);
        let mut report =
            Report { tag: read.tag, state: None, record: None, route: None, is_hot, void_proof, is_blank };
        let mut is_assumed_right = false;
        if let Some(holding) = holding
            && let Some((state, cell)) = holding.report(&env.cx.me, || env.disk.cell(read.id))
        {
            is_assumed_right = read.assumed == fingerprint(holding.roster.seats.iter().map(|seat| seat.id()));
            report.state = Some(state);
            report.record =
                record_unless_had(cell, state.content, read.have).filter(|record| record.len() <= len_max);
        }
        if is_hot {
            self.heat.note_sent(report.record.as_ref().map_or(0, |record| record.len()));
        }
        if !is_assumed_right {
            report.route = env.known_route(read.id);
        }
        env.send_synced(barrier, from, ToEntry::Report(report));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::env::Bench;
    use crate::types::Id;

    #[test]
    fn a_swamped_member_ignores_the_crowd_and_answers_hubs() {
        let (mut bench, mut reads) = (Bench::new(), Reads::default());
        let mut is_answered = |may_be_shed| {
            let read = Read { may_be_shed, ..Read::of_route(1, Id(7), false) };
            reads.read(&mut bench.env(), &Bench::contact(2), read);
            bench.cx.outbox.drain().count() > 0
        };
        assert_eq!((0..5_000).filter(|_| is_answered(true)).count(), 1_600);
        assert!(is_answered(false));
    }
}
