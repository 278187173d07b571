//! Spreads notices. News is pushed to a few peers, and the digest in every datagram finds those it missed.

use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::{Contact, codec};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Incoming, Shared, State};
use crate::keys::{Decree, Notice, Unauthorized};
use crate::session::Tick;
use crate::wire::{Control, frame};

const FANOUT: usize = 3;
/// Repairs take at most 20 KB a second.
const REPAIR_BYTES_A_TICK: usize = 2000;

const SAVE_RETRY: Duration = Duration::from_secs(1);

/// Counts the changes to the notices.
#[derive(Default)]
pub(super) struct Versions {
    learned: u64,
    saved: u64,
}

impl Shared {
    /// Saves on another thread, since no packet moves while the state is locked.
    pub async fn keep_notices_saved(self: Arc<Self>) {
        let (mut versions, mut is_failing) = (self.versions.subscribe(), false);
        while let Ok(version) = versions.wait_for(|it| it.saved < it.learned).await.map(|it| it.learned) {
            let identity = self.state.lock().sessions.membership.identity().clone();
            let Ok(saved) = spawn_blocking(move || identity.save()).await else { return };
            match &saved {
                Ok(()) => self.versions.send_modify(|versions| versions.saved = version),
                Err(error) => {
                    if !is_failing {
                        tracing::warn!(%error, "the ring's notices are in force, but not saved yet");
                    }
                    sleep(SAVE_RETRY).await;
                }
            }
            is_failing = saved.is_err();
        }
    }

    /// The future keeps no socket open.
    pub fn notices_saved(&self, patience: Duration) -> impl Future<Output = bool> + use<> {
        let mut versions = self.versions.subscribe();
        let version = versions.borrow().learned;
        async move { matches!(timeout(patience, versions.wait_for(|it| it.saved >= version)).await, Ok(Ok(_))) }
    }

    /// Takes every notice that is in order, and reports the last that was not.
    pub fn learn(self: &Arc<Self>, state: &mut State, notices: Vec<Notice>) -> Result<(), Unauthorized> {
        let membership = &mut state.sessions.membership;
        let (was_revoked, replicas) = (membership.identity().is_revoked(), membership.identity().replicas());
        let (mut news, mut result) = (Vec::new(), Ok(()));
        for notice in notices {
            let decree = notice.decree();
            match membership.learn(notice) {
                Ok(is_news) => news.extend(is_news.then_some(decree)),
                Err(refusal) => result = Err(refusal),
            }
        }
        if news.is_empty() {
            return result;
        }
        // Until the node is admitted, the file may hold an earlier key that was.
        if membership.identity().is_admitted() {
            self.versions.send_modify(|versions| versions.learned += 1);
        }
        if membership.identity().is_revoked() && !was_revoked {
            state.inbox.push(Incoming::Revoked);
        }
        if membership.identity().replicas() > replicas {
            state.inbox.push(Incoming::ReplicasRaised(membership.identity().replicas()));
        }
        let peers = state.sessions.live_peers(self.now());
        if news.iter().any(|decree| matches!(decree, Some(Decree::RetireAuthority(_)))) {
            // It may have dropped a key that the retired one added, and with it that key's members.
            state.sessions.forget_all();
        }
        for peer in peers.into_iter().take(FANOUT) {
            self.push_notices(state, peer);
        }
        result
    }

    pub fn compare_notices(self: &Arc<Self>, state: &mut State, peer: Contact, digest: u32) {
        let now = self.now();
        if digest != state.sessions.membership.digest() && now >= state.notices_due {
            state.notices_due = now + self.push_notices(state, peer).div_ceil(REPAIR_BYTES_A_TICK) as Tick;
        }
    }

    /// Returns how many bytes that took.
    fn push_notices(self: &Arc<Self>, state: &mut State, to: Contact) -> usize {
        let payload =
            codec::encode(&Control::Notices(state.sessions.membership.identity().notices().to_vec()));
        let len = payload.len();
        self.send_frame(state, to, frame::CONTROL, payload);
        len
    }
}
