//! Stops a node that a switch has shut out. To ignore it is not enough: it can't hear that its ranges have moved on,
//! and a quorum of such nodes would serve old records.

use ringkeep_core::{Contact, Packet};

use super::datagram::{Form, Header, Opening, name_of};
use super::releases::{FIRST_COUNTER, draw_session, release_of_run};
use super::{DATAGRAM_LEN_MAX, Sessions, TICKS_A_SECOND, Tick};
use crate::crypto::Cipher;
use crate::wire::{frame, take};

/// A quorum that has restarted waits a second for word.
const DISMISSAL_GAP: Tick = TICKS_A_SECOND / 3;

/// A node that has just called, and whose release the ring refuses.
#[derive(Clone, Copy)]
pub struct Outdated {
    pub contact: Contact,
    /// Of its notices.
    pub(super) digest: u32,
    /// The ring refuses the node too, so it has no session here.
    pub is_put_out: bool,
}

impl Sessions {
    /// For the datagram of a node that is put out. An older release may be unable to read the notice that says so.
    pub(super) fn outdated_outcast(
        &self,
        contact: Contact,
        header: &Header,
        (clear, sealed): (&[u8], &mut [u8]),
    ) -> Option<Outdated> {
        let held = || self.known(&contact.key).map(|peer| (peer.inbound, peer.boot));
        let (session, boot) = header.opening.map(|it| (it.session, it.boot)).or_else(held)?;
        let nonce = (session, header.counter);
        (release_of_run(&contact.key, boot, nonce) < self.membership.identity().oldest_fellow())
            .then_some(())?;
        let mut plain: &[u8] =
            Cipher::siv(&self.agree_datagram_key(&contact.key)?).open(nonce, clear, sealed)?;
        Some(Outdated { contact, digest: u32::from_be_bytes(take(&mut plain)?), is_put_out: true })
    }

    /// Seals a packet in a session that is kept nowhere, as a place among the peers would be a step toward trust.
    fn seal_alone(&mut self, to: &Contact, packet: &[u8]) -> Option<Vec<u8>> {
        let (form, session, key) = (Form::Introduced, draw_session(), self.agree_datagram_key(&to.key)?);
        let header = Header {
            form,
            counter: FIRST_COUNTER,
            sender: name_of(&self.me.key),
            opening: Some(Opening { session, acknowledged: 0, boot: self.boot }),
            credential: Some((self.membership.credential(), self.me.addr)),
            cookie: None,
        };
        let len = form.overhead() + packet.len();
        Some(self.lay_out((&to.key, key), (&header, session), [&[frame::PACKET], &[], packet], len)?.seal())
    }

    /// Emits the answer to its datagram. With no switch it may hold live seats, and gets none.
    pub fn dismiss(&mut self, caller: Outdated, now: Tick, mut emit: impl FnMut(&[u8])) -> Option<()> {
        let (to, name) = (caller.contact, name_of(&caller.contact.key));
        let is_due = self.dismissed.peek(name).is_none_or(|(_, at)| now >= at + DISMISSAL_GAP);
        (is_due && self.membership.identity().is_past_switch()).then_some(())?;
        self.dismissed.insert(name, (), now);
        if caller.digest != self.membership.digest() && !caller.is_put_out {
            // It then asks for the notices. From 0.5.1 on they are enough to stop it.
            emit(&self.challenge_as(name_of(&self.me.key), name, None)?);
        }
        let packet = Packet::dismissal(self.lineage?).encode(DATAGRAM_LEN_MAX).pop()?;
        if caller.is_put_out {
            return self.seal_alone(&to, &packet).map(|datagram| emit(&datagram));
        }
        let room = self.prepare(&to, DATAGRAM_LEN_MAX, now)?;
        self.seal(&to, (frame::PACKET, &packet), room, now, emit)
    }
}
