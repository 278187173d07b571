//! Cuts, messages held back, and new addresses.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

use ringkeep_core::Message;
use ringkeep_core::wire::ToOrderer;

use super::{Faults, Undo};
use crate::world::trace;
use crate::{Cut, FaultKind, Line, MS, SECOND, log_uniform, pick};

impl Faults<'_> {
    pub(super) fn cut(&mut self, kind: FaultKind, m: usize) {
        let mut row = self.row_from(m);
        if self.rng().bool() {
            self.rng().shuffle(&mut row[1..]);
        }
        let side =
            if self.rng().bool() { self.node_or_host(m) } else { row[..row.len().div_ceil(2)].to_vec() };
        let rng = self.rng();
        let cuts = match kind {
            FaultKind::Cut => vec![Cut::Apart(side)],
            FaultKind::OneWayCut => vec![pick(rng, &[Cut::Mute, Cut::Deaf])(side)],
            _ => {
                let others = row.into_iter().skip(1).take(rng.usize(1..=3));
                others
                    .map(|other| {
                        pick(rng, &[Cut::Pair(m, other), Cut::OneWay(m, other), Cut::OneWay(other, m)])
                    })
                    .collect()
            }
        };
        cuts.into_iter().for_each(|cut| self.add_cut(cut));
    }

    /// A verdict on a line takes ten seconds, so this lasts longer than other faults.
    pub(super) fn spoil_line(&mut self, m: usize) {
        let world = &mut self.ring.world;
        let rng = &mut world.rng;
        let lines = [
            Line::Bloated(log_uniform(rng, 300 * MS, 4 * SECOND)),
            Line::Lossy(pick(rng, &[0.1, 0.3, 0.5])),
            Line::Throttled(log_uniform(rng, 1_000, 32_000)),
        ];
        let (line, end) = (pick(rng, &lines), world.now + rng.u64(SECOND..40 * SECOND));
        world.set_line(m, line);
        self.undos.push(end, Undo::BadLine(m));
    }

    pub(super) fn snare(&mut self, m: usize) {
        let machines = if self.rng().u8(..3) == 0 { self.ring.present() } else { vec![m] };
        let salt = self.rng().u64(..);
        trace!(self.ring.world, "SNARE at machines {machines:?}");
        self.ring.world.screen(machines, move |message| is_picked(message, salt));
        self.later(Undo::Snares);
    }

    pub(super) fn add_cut(&mut self, cut: Cut) {
        trace!(self.ring.world, "CUT {cut:?}, by machine number");
        self.ring.world.cuts.push(cut.clone());
        self.later(Undo::Cut(cut));
    }

    pub(super) fn upset_router(&mut self, m: usize) {
        let is_hidden = self.ring.world.machines[m].is_hidden();
        if is_hidden && self.rng().bool() {
            return self.ring.world.reboot_router(m);
        }
        self.may_be_strangers = true;
        self.ring.world.set_hidden(m, !is_hidden);
        self.later(Undo::UntestedPort(m));
    }

    pub(super) fn move_away(&mut self, m: usize) {
        let present = self.ring.present();
        let other = pick(self.rng(), &present);
        self.may_be_strangers = true;
        let world = &mut self.ring.world;
        let moves = match other != m && world.rng.bool() {
            true => vec![(m, world.machines[other].contact.addr), (other, world.machines[m].contact.addr)],
            false => vec![(m, world.new_address())],
        };
        for (m, addr) in moves {
            if self.rng().bool() {
                self.crash(m);
            }
            self.ring.world.move_to(m, addr);
        }
    }
}

/// Whether a message is of one of the few kinds that a salt picks, so that new kinds need no listing.
fn is_picked(message: &Message, salt: u64) -> bool {
    let mut kind = DefaultHasher::new();
    (salt, discriminant(message)).hash(&mut kind);
    match message {
        Message::Orderer(ToOrderer::Reply { reply, .. }) => (0, discriminant(reply)).hash(&mut kind),
        Message::Orderer(message) => discriminant(message).hash(&mut kind),
        Message::Member(message) => discriminant(message).hash(&mut kind),
        Message::Election(message) => discriminant(message).hash(&mut kind),
        Message::Entry(message) => discriminant(message).hash(&mut kind),
        Message::Transfer(message) => discriminant(message).hash(&mut kind),
        _ => {}
    }
    kind.finish().is_multiple_of(12)
}
