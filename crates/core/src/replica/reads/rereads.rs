//! Reads that came while their span was changing hands, and are answered again as soon as it has.
//!
//! Members' reports prove nothing while some are sealed, or stamped by the new orderer and others not yet.
//! Nor does a newcomer's, until it has been sent the key. A second report, unasked, spares the reader a timeout and a round trip.

use std::time::Duration;

use crate::replica::disk::Slots;
use crate::types::{Contact, Id, Stamp, Time, secs};
use crate::wire::{Content, KeyState, Read, Report};

const WAIT_MAX: Duration = secs(1);
const WAITING_MAX: usize = 256;

struct Waiting {
    reader: Contact,
    read: Read,
    /// `None` once the key that this node lacked has been written.
    floor: Option<Stamp>,
    lacks_key: bool,
    until: Time,
}

#[derive(Default)]
pub(crate) struct Rereads(Vec<Waiting>);

impl Rereads {
    /// Keeps a read if its key is about to get a new stamp.
    pub fn note(&mut self, slots: &Slots, reader: &Contact, (read, report): (Read, &Report), now: Time) {
        let Some((_, held)) = slots.holding(read.id).filter(|(_, held)| held.superseded.is_none()) else {
            return;
        };
        let awaits_sweep = !held.hollow && (held.floor.ballot < held.promised || held.floor.seq == 0);
        let is_known = |other: &Waiting| (other.read.tag, other.reader) == (read.tag, *reader);
        let is_present = |state: KeyState| matches!(state.content, Content::Present { .. });
        let lacks_key = held.hollow && !report.state.is_some_and(is_present);
        if (awaits_sweep || lacks_key || held.seal_state.seal.is_some())
            && self.0.len() < WAITING_MAX
            && !self.0.iter().any(is_known)
        {
            let (floor, until) = (Some(held.floor), now + WAIT_MAX);
            self.0.push(Waiting { reader: *reader, read, floor, lacks_key, until });
        }
    }

    pub fn note_write(&mut self, id: Id) {
        for waiting in self.0.iter_mut().filter(|waiting| waiting.lacks_key && waiting.read.id == id) {
            waiting.floor = None;
        }
    }

    /// The reads whose answers have changed.
    pub fn take_due(&mut self, slots: &Slots, now: Time) -> Vec<(Contact, Read)> {
        self.0.retain(|waiting| now < waiting.until);
        let has_changed = |waiting: &mut Waiting| {
            slots
                .holding(waiting.read.id)
                .is_none_or(|(_, held)| Some(held.floor) != waiting.floor || held.superseded.is_some())
        };
        self.0.extract_if(.., has_changed).map(|waiting| (waiting.reader, waiting.read)).collect()
    }
}
