//! Rule 14: a get need not wait for a seal to end, if enough of the members that stay have yet to hear of its end.
//!
//! A sealed member can't tell whether the next roster has moved on. But that roster can do nothing without a quorum
//! of its own, and every such quorum has one of any fresh majority of its seats. Had another seal been chosen, some
//! member of each old quorum would show that one.

use super::proven;
use crate::rules::{Cell, Holding};
use crate::types::{PeerInfo, kept};
use crate::wire::{Content, KeyState, NextRoster, SealState, SealedState};

impl Holding {
    /// What [`Holding::report`] would give but for a seal. A recovery's next roster may owe nothing to this one.
    pub fn report_under_seal(&self, me: &PeerInfo, cell: Cell) -> Option<(SealedState, Cell)> {
        let next = self.seal_state.seal.as_ref().filter(|next| !next.is_recovery())?;
        let open = Holding { seal_state: SealState { seal: None, ..self.seal_state }, ..self.clone() };
        let (state, cell) = open.report(me, || cell)?;
        let keeps =
            |old: &PeerInfo| next.seats.iter().any(|new| (new.id(), new.boot) == (old.id(), old.boot));
        let seats = self.roster.seats.iter().zip(0..u32::BITS);
        let stays = seats.fold(0, |stays, (old, seat)| stays | u32::from(keeps(old)) << seat);
        Some((SealedState { state, next: NextRoster { nonce: next.nonce, size: next.size(), stays } }, cell))
    }
}

/// As [`proven`], by a fresh majority of both the roster that gave `last` and the one that it is sealed into.
pub fn proven_under_seal(open: &[KeyState], sealed: &[SealedState], last: &SealedState) -> Vec<Content> {
    let (next, epoch) = (last.next, last.state.stamp.ballot.epoch);
    let alike = sealed.iter().filter(|other| other.next == next).map(|other| &other.state);
    let stays = |seat: u8| {
        next.stays.checked_shr(seat.into()).is_some_and(|bits| bits & 1 == 1)
            || !kept("a-get-under-a-seal-counts-those-that-stay")
    };
    let counts = |it: &&KeyState| it.stamp.ballot.epoch == epoch && it.vote.fresh && stays(it.vote.seat);
    let of_both = |state: &KeyState| KeyState { size: state.size.max(next.size), ..*state };
    proven(&Vec::from_iter(open.iter().chain(alike).filter(counts).map(of_both))).collect()
}
