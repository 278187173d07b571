//! Stops a node that a switch has shut out. To ignore it is not enough: it can't hear that its ranges have moved on,
//! and a quorum of such nodes would serve old records.

use ringkeep_core::{Contact, Packet};

use super::datagram::name_of;
use super::{DATAGRAM_LEN_MAX, Sessions, TICKS_A_SECOND, Tick};
use crate::wire::frame;

/// A quorum that has restarted waits a second for word.
const DISMISSAL_GAP: Tick = TICKS_A_SECOND / 3;

/// A node that has just called, and whose release the ring refuses.
#[derive(Clone, Copy)]
pub struct Outdated {
    pub contact: Contact,
    /// Of its notices.
    pub(super) digest: u32,
}

impl Sessions {
    /// Emits the answer to its datagram. With no switch it may hold live seats, and gets none.
    pub fn dismiss(&mut self, caller: Outdated, now: Tick, mut emit: impl FnMut(&[u8])) -> Option<()> {
        let (to, name) = (caller.contact, name_of(&caller.contact.key));
        let is_due = self.dismissed.peek(name).is_none_or(|(_, at)| now >= at + DISMISSAL_GAP);
        (is_due && self.membership.identity().is_past_switch()).then_some(())?;
        self.dismissed.insert(name, (), now);
        if caller.digest != self.membership.digest() {
            // It then asks for the notices. From 0.5.1 on they are enough to stop it.
            emit(&self.challenge_as(name_of(&self.me.key), name, None)?);
        }
        let packet = Packet::dismissal(self.lineage?).encode(DATAGRAM_LEN_MAX).pop()?;
        let room = self.prepare(&to, DATAGRAM_LEN_MAX, now)?;
        self.seal(&to, (frame::PACKET, &packet), room, now, emit)
    }
}
