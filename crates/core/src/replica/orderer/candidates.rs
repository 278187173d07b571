//! Asking a node whether it is there, and willing, just before it is given a seat.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::replica::env::Env;
use crate::types::{AttestingKey, Id, Intake, Peer, Release, Span, Time, kept, ms, secs};
use crate::wire::ToMember;

/// How long a volunteer's word is good for.
const VOLUNTEER_LIFE: Duration = secs(1);
const INVITE_PATIENCE: Duration = secs(5);
/// A node that is passed over for its silence is asked this often, for as long as it is a candidate.
const RETRY_GAP: Duration = secs(2);
const MEMORY: Duration = secs(15);
const KEYS_UNTIDIED_MAX: usize = 64;

/// The nodes that this one has asked to take a seat.
#[derive(Default)]
pub(super) struct Candidates {
    asked: FxHashMap<Id, Candidate>,
    /// The latest that a promise has named. The notice may take seconds longer.
    release_min: Option<Release>,
    /// Those of members too. They must never reach the disk.
    keys: FxHashMap<Id, AttestingKey>,
}

struct Candidate {
    unanswered_since: Option<Time>,
    asked_at: Time,
    answer: Option<(Peer, Time)>,
}

impl Candidate {
    fn is_shunned(&self) -> bool {
        self.unanswered_since.is_some_and(|since| self.asked_at - since > INVITE_PATIENCE)
    }
}

impl Candidates {
    /// A seal can't be undone, so a seat goes only to a node that has just answered.
    pub fn volunteer(&mut self, env: &mut Env, peer: &Peer) -> Option<Peer> {
        let now = env.cx.now;
        let candidate = self.asked.entry(peer.id()).or_insert(Candidate {
            unanswered_since: None,
            asked_at: Time(0),
            answer: None,
        });
        if let Some((answer, _)) = candidate.answer.as_ref().filter(|(_, at)| now - *at < VOLUNTEER_LIFE) {
            return Some(answer.clone());
        }
        let timeout = env.cx.links.timeout(peer.id()).max(ms(100));
        if candidate.unanswered_since.is_none() || env.cx.is_due(candidate.asked_at + timeout) {
            // A gap in the asking is not the candidate's silence.
            let since = candidate
                .unanswered_since
                .filter(|_| now - candidate.asked_at < INVITE_PATIENCE)
                .unwrap_or(now);
            if now - since > 2 * timeout {
                env.ring.suspect(env.cx, peer);
            }
            (candidate.unanswered_since, candidate.asked_at) = (Some(since), now);
            env.cx.wake_after(timeout);
            env.cx.send(&peer.contact, ToMember::Invite);
        }
        None
    }

    pub fn handle_volunteer(&mut self, env: &mut Env, peer: Peer) {
        if let Some(candidate) = self.asked.get_mut(&peer.id()) {
            env.ring.learn(env.cx, &peer);
            (candidate.unanswered_since, candidate.answer) = (None, Some((peer, env.cx.now)));
        }
    }

    /// No member's word can bar this node's own release.
    pub fn hear_of_release_min(&mut self, release: Option<Release>) {
        if kept("a-promise-tells-the-required-release") {
            self.release_min = self.release_min.max(release).min(Some(Release::CURRENT));
        }
    }

    pub fn release_min(&self) -> Option<Release> {
        self.release_min
    }

    pub fn is_shunned(&self, id: Id) -> bool {
        self.asked.get(&id).is_some_and(Candidate::is_shunned)
    }

    /// Only an answer ends the shunning. Each try in earnest would hold a range up for as long as the first.
    pub fn retry_shunned(&mut self, env: &mut Env, peers: &[Peer]) {
        for peer in peers.iter().filter(|peer| peer.intake == Intake::Open) {
            if let Some(candidate) = self.asked.get_mut(&peer.id()).filter(|it| it.is_shunned())
                && env.cx.now - candidate.asked_at >= RETRY_GAP
            {
                candidate.asked_at = env.cx.now;
                env.cx.send(&peer.contact, ToMember::Invite);
            }
        }
    }

    pub fn note_key(&mut self, node: Id, key: Option<AttestingKey>) {
        self.keys.extend(key.map(|key| (node, key)));
    }

    pub fn key_of(&self, node: Id) -> Option<AttestingKey> {
        self.keys.get(&node).copied()
    }

    pub fn tidy(&mut self, env: &Env) {
        self.asked.retain(|_, candidate| env.cx.now - candidate.asked_at < MEMORY);
        if self.keys.len() > KEYS_UNTIDIED_MAX {
            let held = env.disk.slots.held(Span::ALL).map(|(_, held)| held);
            let rosters = held.flat_map(|held| held.seal_state.seal.iter().chain([&held.roster]));
            let seated = FxHashSet::from_iter(rosters.flat_map(|it| &it.seats).map(|seat| seat.id()));
            self.keys.retain(|node, _| seated.contains(node) || self.asked.contains_key(node));
        }
    }
}
