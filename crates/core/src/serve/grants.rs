//! Keeping to what a hot key's members have granted. A member that has said nothing may be asked at any time.

use std::cmp::Reverse;
use std::time::Duration;

use crate::context::routes::ROUTE_LIFE;
use crate::types::{Id, Recent, Time, majority, ms};
use crate::wire::Grant;

const KEYS_MAX: usize = 256;
const MEMBERS_MAX: usize = 16;
const SPARE_WORTH: Duration = ms(40);

/// Why a member is asked, and how many reads this node may then be ahead of its grant.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Turn {
    First = 4,
    /// Less, so that one get's second thoughts can't take the next one's turn.
    Again = 2,
}

struct Member {
    id: Id,
    grant: Grant,
    /// When the reads so far will have been paid for.
    paid_at: Time,
}

impl Member {
    fn gap(&self) -> Duration {
        ms(self.grant.gap_ms.into())
    }
}

#[derive(Default)]
struct Key {
    /// The slowest first.
    members: Vec<Member>,
    last_round: Time,
}

impl Key {
    /// The time between rounds: that of the slowest of a quorum and a spare, unless the spare is not worth the wait.
    /// Slower members are left out of some rounds.
    fn gap(&self, replicas: u8) -> Option<Duration> {
        let spared = usize::from(replicas) - majority(replicas.into());
        let with_spare = self.members.get(spared.saturating_sub(1).max(spared.min(1)))?.gap();
        Some(self.members.get(spared).map_or(with_spare, |it| with_spare.min(it.gap() + SPARE_WORTH)))
    }
}

#[derive(Default)]
pub(crate) struct Grants(Recent<Id, Key>);

impl Grants {
    /// Takes in what a member's latest report said.
    pub(super) fn note(&mut self, key: Id, id: Id, grant: Option<Grant>, now: Time) {
        if grant.is_none() && self.0.peek(&key).is_none() {
            return;
        }
        let members = &mut self.0.touch(key, KEYS_MAX, Key::default, |_| 1).members;
        let earlier = members.extract_if(.., |member| member.id == id).next();
        let paid_at = earlier.map_or(now, |member| member.paid_at);
        members.extend(grant.map(|grant| Member { id, grant, paid_at }));
        members.sort_by_key(|member| Reverse(member.grant.gap_ms));
        members.truncate(MEMBERS_MAX);
    }

    pub(super) fn allows(&self, key: Id, id: Id, turn: Turn, now: Time) -> bool {
        let member = self.0.peek(&key).and_then(|key| key.members.iter().find(|member| member.id == id));
        member.is_none_or(|member| member.paid_at - now <= member.gap() * turn as u32)
    }

    pub(super) fn strain(&self, key: Id, id: Id) -> Duration {
        let member = self.0.peek(&key).and_then(|key| key.members.iter().find(|member| member.id == id));
        member.map_or(Duration::ZERO, |member| member.grant.strain())
    }

    /// Spends one read, if the member's grant allows it.
    pub(super) fn take(&mut self, key: Id, id: Id, turn: Turn, now: Time) -> bool {
        let is_allowed = self.allows(key, id, turn, now);
        if let Some(key) = self.get_mut(key).filter(|_| is_allowed) {
            for member in key.members.iter_mut().filter(|member| member.id == id) {
                member.paid_at = member.paid_at.max(now) + member.gap();
            }
        }
        is_allowed
    }

    fn get_mut(&mut self, key: Id) -> Option<&mut Key> {
        self.0.peek(&key).is_some().then(|| self.0.touch(key, KEYS_MAX, Key::default, |_| 1))
    }

    /// A node that has not been asked for a while may no longer be a member, and is forgotten.
    pub(super) fn note_round(&mut self, key: Id, now: Time) {
        if let Some(key) = self.get_mut(key) {
            key.last_round = now;
            key.members.retain(|member| now - member.paid_at < ROUTE_LIFE);
        }
    }

    pub(super) fn next_round(&self, key: Id, replicas: u8) -> Time {
        let turn = |key: &Key| Some(key.last_round + key.gap(replicas)?);
        self.0.peek(&key).and_then(turn).unwrap_or_default()
    }

    /// How many of each 255 gets most of the members can take without hubs, if they have said. Of a bare quorum, all must.
    pub(super) fn direct(&self, key: Id, replicas: u8) -> Option<u8> {
        let mut shares: Vec<u8> =
            self.0.peek(&key)?.members.iter().map(|member| member.grant.direct).collect();
        shares.sort_unstable();
        let spares = shares.len().saturating_sub(majority(replicas.into()));
        shares.get(spares.min(shares.len() / 3)).copied()
    }
}
