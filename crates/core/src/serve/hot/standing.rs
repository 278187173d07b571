//! Where this node stands among a key's readers, by its distance from a quorum. The remotest make the tail of all
//! waits, so they are spared what the others can afford: the detour, and the wait for a hub's next read.

use std::time::Duration;

use smallvec::SmallVec;

use crate::serve::Env;
use crate::serve::search::likely_members;
use crate::types::{Id, Peer, Position, majority};
use crate::wire::Grant;

#[derive(Default)]
pub(in crate::serve) struct Standing {
    /// Of the members that have one.
    positions: SmallVec<[Position; 8]>,
    quorum: usize,
    /// How many of each 255 nodes are remoter, if positions say.
    rank: Option<usize>,
}

impl Standing {
    pub fn of(env: &Env, key: Id) -> Standing {
        let members = env.ring.guess(env.cx, key).map_or(Vec::new(), |around| likely_members(env, &around));
        let positions = members.iter().filter_map(|member| member.position()).collect();
        let standing = Standing { positions, quorum: majority(members.len()), rank: None };
        let rank = standing.to_quorum(&env.cx.me).map(|own| standing.rank_of(env, own.as_millis() as u32));
        Standing { rank, ..standing }
    }

    /// Each node has its own sample, so that their errors cancel and as many go direct as were granted.
    fn rank_of(&self, env: &Env, own_ms: u32) -> usize {
        let (me, count) = (env.cx.me.id(), env.ring.listed_peer_count().clamp(1, u8::MAX.into()));
        // The records are seldom in the processor's cache, and a loop that only reads them waits for many at once.
        let mut sample = Vec::with_capacity(count);
        env.ring.clockwise(me.next()).take(count).for_each(|it| sample.push((it.position(), it.id() > me)));
        let is_remoter = |&&(other, wins_ties): &&(Option<Position>, bool)| {
            let (Some(other), bound) = (other, own_ms + u32::from(!wins_ties)) else { return false };
            self.positions.iter().filter(|it| other.round_trip_ms(**it) < bound).count() < self.quorum
        };
        sample.iter().filter(is_remoter).count() * usize::from(u8::MAX) / count
    }

    pub fn to_quorum(&self, reader: &Peer) -> Option<Duration> {
        let reader = reader.position()?;
        let mut trips: SmallVec<[Duration; 8]> =
            self.positions.iter().map(|it| reader.round_trip_to(*it)).collect();
        trips.sort_unstable();
        trips.get(self.quorum - 1).copied()
    }

    /// Whether this node is among the remotest so many of each 255.
    pub fn is_among(&self, remotest: u8) -> bool {
        self.rank.is_some_and(|rank| rank < remotest.into())
    }

    pub fn is_remote(&self) -> bool {
        self.is_among(Grant::REMOTE)
    }

    pub fn is_central(&self) -> bool {
        self.rank.is_some() && !self.is_remote()
    }
}
