//! Where this node stands among a key's readers, by its distance from a quorum. The remotest make the tail of all
//! waits, so they are spared what the others can afford: the detour, and the wait for a hub's next read.

use std::time::Duration;

use smallvec::SmallVec;

use crate::serve::Env;
use crate::serve::search::likely_members;
use crate::types::{Id, Peer, majority};
use crate::wire::Grant;

#[derive(Default)]
pub(in crate::serve) struct Standing {
    members: Vec<Peer>,
    /// How many of each 255 nodes are remoter, if positions say.
    rank: Option<usize>,
}

impl Standing {
    pub fn of(env: &Env, key: Id) -> Standing {
        let members = env.ring.guess(env.cx, key).map_or(Vec::new(), |around| likely_members(env, &around));
        let standing = Standing { members, rank: None };
        let rank = standing.to_quorum(&env.cx.me).map(|own| {
            let sample = env.ring.listed_peer_count().clamp(1, u8::MAX.into());
            let is_remoter =
                |other: &&Peer| (standing.to_quorum(other), other.id()) > (Some(own), env.cx.me.id());
            // Each node has its own sample, so that their errors cancel and as many go direct as were granted.
            env.ring.clockwise(env.cx.me.id().next()).take(sample).filter(is_remoter).count()
                * usize::from(u8::MAX)
                / sample
        });
        Standing { rank, ..standing }
    }

    pub fn to_quorum(&self, reader: &Peer) -> Option<Duration> {
        let mut trips: SmallVec<[Duration; 8]> =
            self.members.iter().filter_map(|it| reader.round_trip_to(it)).collect();
        trips.sort_unstable();
        trips.get(majority(self.members.len()) - 1).copied()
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
