//! Holding chosen messages back, for races that chance would take too long to stage.

use std::cell::LazyCell;

use ringkeep_core::{Packet, Sender};

use super::wire::describe;
use super::{World, trace};
use crate::machine::Input;

/// Catches the messages to one machine whose line in a trace has all of these words.
pub(super) struct Snare {
    to: usize,
    words: Vec<String>,
}

/// A message that has yet to arrive, and never will unless it is given to [`World::deliver`].
#[derive(Clone)]
pub struct Snared {
    pub(crate) to: usize,
    from: Sender,
    packet: Packet,
}

impl World {
    /// Holds back each message to a machine whose line in a trace has all of these words.
    pub fn snare(&mut self, to: usize, words: &[&str]) {
        self.snares.push(Snare { to, words: words.iter().map(|&word| word.into()).collect() });
    }

    /// Removes every snare, and returns what they hold.
    pub fn lift_snares(&mut self) -> Vec<Snared> {
        self.snares.clear();
        std::mem::take(&mut self.snared)
    }

    /// The messages arrive at once, whatever is cut.
    pub fn deliver(&mut self, messages: Vec<Snared>) {
        for Snared { to, from, packet } in messages {
            trace!(
                self,
                "{:?} > {:?} LATE {}",
                from.id(),
                self.machines[to].id(),
                describe(&packet.messages[0])
            );
            self.give(to, Input::Packet(from, packet));
        }
    }

    /// Takes the snared messages out of a packet, and returns whether there is still a packet to deliver.
    pub(super) fn pass_snares(&mut self, to: usize, from: Sender, packet: &mut Packet) -> bool {
        let is_caught = |message: &mut _| {
            let line = LazyCell::new(|| describe(message));
            let mut snares = self.snares.iter().filter(|snare| snare.to == to);
            snares.any(|snare| snare.words.iter().all(|word| line.contains(word)))
        };
        let caught: Vec<_> = packet.messages.extract_if(.., is_caught).collect();
        let is_left = caught.is_empty() || !packet.messages.is_empty();
        for message in caught {
            trace!(self, "{:?} > {:?} SNARED {}", from.id(), self.machines[to].id(), describe(&message));
            let packet = Packet { lineage: packet.lineage, messages: vec![message] };
            self.snared.push(Snared { to, from, packet });
        }
        is_left
    }
}
