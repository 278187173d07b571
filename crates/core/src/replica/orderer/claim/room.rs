//! What writes may add to a range that lacks room. Even one that changes nothing leaves a note, or a grave.

use super::{Claim, Follower};
use crate::replica::disk::Room;
use crate::replica::env::Env;
use crate::types::{Intake, Record};

/// A member's reserve is shared by the ranges that it holds, and by its repairs.
const SHARES_OF_A_RESERVE: u64 = 8;

impl Claim {
    pub fn needs_a_spent_member(&self, env: &Env) -> bool {
        let has_room = |it: &Follower| it.peer.intake != Intake::Spent && !it.is_silent(env);
        self.lacks_room(env) && !self.has_written(self.votes_of(has_room))
    }

    /// The spent members, as a bit set, if they keep their seats only until a copy ends, and the rest are a quorum.
    /// Puts then go on, and are not sent to them: they need their reserves, should the quorum come to need them.
    pub fn spared_seats(&self, env: &Env) -> u32 {
        let is_copied_to = |it: &Follower| !it.in_step && !it.is_silent(env) && !it.peer.intake.is_closed();
        let may_spare = self.lacks_room(env)
            && !self.needs_a_spent_member(env)
            && !self.bearings.is_ring_short_of_hosts
            && env.cx.me.intake != Intake::Spent
            && self.followers.iter().any(|it| is_copied_to(it) && it.sweeps.is_far_behind());
        let spent = (0..).zip(&self.followers).filter(|(_, it)| may_spare && it.peer.intake == Intake::Spent);
        spent.fold(0, |seats, (seat, _)| seats | 1 << seat)
    }

    /// Whether a key may go from `old` to `new`, which is then counted. A record may always be deleted.
    pub fn admits_change(&mut self, env: &Env, old: Option<&Record>, new: Option<&Record>) -> bool {
        if !self.lacks_room(env) || self.spared_seats(env) != 0 {
            self.grown_without_room = 0;
            return true;
        }
        let [old_len, new_len] = [old, new].map(|record| record.map_or(0, Room::taken_by));
        let [was_live, is_live] = [old, new].map(|record| record.is_some_and(|it| !it.is_grave()));
        let grown = (self.grown_without_room + new_len).saturating_sub(old_len);
        let is_admitted = grown <= env.cx.config.tuning.spent_reserve / SHARES_OF_A_RESERVE
            || new_len <= old_len
            || was_live && !is_live;
        if is_admitted {
            self.grown_without_room = grown;
        }
        is_admitted
    }

    pub(super) fn note_purged(&mut self, grave: Option<&Record>) {
        self.grown_without_room = self.grown_without_room.saturating_sub(grave.map_or(0, Room::taken_by));
    }
}
