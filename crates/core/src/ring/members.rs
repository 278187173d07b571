//! The newest record of each node met lately, and the deaths that are still news.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::seen::Seen;
use crate::types::{Id, Peer, Recent, Time, secs};

/// Long enough to outlast every stale list and message that names the node.
pub(super) const DEATH_LIFE: Duration = secs(20);
const DEATHS_MAX: usize = 1 << 17;
const RECORD_LIFE: Duration = secs(300);
const RECORDS_MAX: usize = 1024;
const RIVALS_MAX: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Evidence {
    Witnessed,
    /// This node's word alone, which holds only while it has nobody to ask.
    Unwitnessed,
    Departed,
}

#[derive(Clone, Copy)]
pub(super) struct Death {
    pub incarnation: u64,
    pub since: Time,
    pub until: Time,
    pub evidence: Evidence,
    pub pings: u8,
    /// How often it has been pinged for sending, and has not answered.
    pub pings_ignored: u8,
}

#[derive(Clone, Default)]
pub(super) struct Members {
    /// With when each was last of use.
    records: FxHashMap<Id, (Peer, Time)>,
    pub deaths: FxHashMap<Id, Death>,
    /// Nodes that were lately told of two runs with one incarnation.
    pub ties_reported: Seen,
    pub has_met_hidden: bool,
    /// Records that were only met in passing.
    pub hidden: Recent<Id, Peer>,
    /// Records of hidden runs that are not their nodes' newest. One may be a copy that is running, and must be told.
    pub hidden_rivals: Vec<Peer>,
}

impl Members {
    pub fn expire(&mut self, now: Time) {
        self.ties_reported.age();
        self.records.retain(|_, (_, used)| now - *used < RECORD_LIFE);
        self.deaths.retain(|_, death| death.until > now);
        self.records.shrink_to(2 * self.records.len());
        self.deaths.shrink_to(2 * self.deaths.len());
    }

    pub fn get(&self, id: Id) -> Option<&Peer> {
        self.records.get(&id).map(|(peer, _)| peer)
    }

    pub fn all(&self) -> impl Iterator<Item = &Peer> {
        self.records.values().map(|(peer, _)| peer)
    }

    pub fn note_hidden(&mut self, peer: &Peer) {
        self.has_met_hidden = true;
        let known = self.hidden.touch(peer.id(), RECORDS_MAX, || peer.clone(), |_| 1);
        if known.incarnation < peer.incarnation {
            *known = peer.clone();
        }
    }

    pub fn note_rival(&mut self, run: &Peer) {
        let is_outdone =
            self.hidden_rivals.iter().any(|it| it.boot == run.boot && it.incarnation > run.incarnation);
        if run.is_hidden() && !is_outdone {
            self.hidden_rivals.retain(|it| it.boot != run.boot);
            self.hidden_rivals.truncate(RIVALS_MAX - 1);
            self.hidden_rivals.insert(0, run.clone());
        }
    }

    /// Says whether the node was held alive until now.
    pub fn note_death(&mut self, id: Id, incarnation: u64, evidence: Evidence, now: Time) -> bool {
        if let Some(death) = self.deaths.get_mut(&id) {
            if incarnation >= death.incarnation && evidence != Evidence::Unwitnessed {
                death.incarnation = incarnation;
                death.evidence = if death.evidence == Evidence::Departed { death.evidence } else { evidence };
            }
            return false;
        }
        if self.deaths.len() < DEATHS_MAX || self.records.contains_key(&id) {
            let until = now + DEATH_LIFE;
            self.deaths
                .insert(id, Death { incarnation, since: now, until, evidence, pings: 0, pings_ignored: 0 });
        }
        true
    }

    pub fn keep(&mut self, peer: &Peer, now: Time) {
        if self.records.len() >= RECORDS_MAX {
            let mut uses: Vec<Time> = self.records.values().map(|(_, used)| *used).collect();
            let median = *uses.select_nth_unstable(RECORDS_MAX / 2).1;
            self.records.retain(|_, (_, used)| *used > median);
        }
        self.records.insert(peer.id(), (peer.clone(), now));
    }

    /// There is somebody to ask again.
    pub fn forget_unwitnessed(&mut self) {
        self.deaths.retain(|_, death| death.evidence != Evidence::Unwitnessed);
    }

    pub fn forget_verdicts(&mut self) {
        self.deaths.retain(|_, death| death.evidence == Evidence::Departed);
    }

    pub fn is_dead(&self, peer: &Peer) -> bool {
        self.deaths.get(&peer.id()).is_some_and(|death| death.incarnation >= peer.incarnation)
    }
}
