//! What writes may add to a range that lacks room. Even one that changes nothing leaves a note, or a grave.

use super::Claim;
use crate::replica::disk::Room;
use crate::replica::env::Env;
use crate::types::Record;

/// A member's reserve is shared by the ranges that it holds, and by its repairs.
const SHARES_OF_A_RESERVE: u64 = 8;

impl Claim {
    /// Whether a key may go from `old` to `new`, which is then counted. A record may always be deleted.
    pub fn admits_change(&mut self, env: &Env, old: Option<&Record>, new: Option<&Record>) -> bool {
        if !self.lacks_room(env) {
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
