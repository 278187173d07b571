//! Spreads notices. News is pushed to a few peers, and the digest in every datagram finds those it missed.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::{Contact, codec};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Incoming, Shared, State};
use crate::keys::{Decree, Identity, Notice, Unauthorized};
use crate::session::{TICKS_A_SECOND, Tick};
use crate::wire::{Control, frame};

const FANOUT: usize = 3;
/// Repairs take at most 20 KB a second.
const REPAIR_BYTES_A_TICK: usize = 2000;
/// How long news has to spread before a difference is mended with the whole list.
const SPREAD_TIME: Tick = 2 * TICKS_A_SECOND;
const ASK_INTERVAL: Tick = 10 * TICKS_A_SECOND;
const APPEAL_INTERVAL: Tick = TICKS_A_SECOND / 2;

const CONFIRM_POLL: Duration = Duration::from_millis(20);
const SAVE_RETRY: Duration = Duration::from_secs(1);

/// Counts the changes to the notices.
#[derive(Default)]
pub(super) struct Versions {
    learned: u64,
    saved: u64,
}

#[derive(Default)]
pub(super) struct Repairs {
    push_due: Tick,
    ask_due: Tick,
    appeal_due: Tick,
    /// Since when some peer has held notices that this node lacks.
    behind_since: Option<Tick>,
}

impl Shared {
    /// Saves on another thread, since no packet moves while the state is locked.
    pub async fn keep_notices_saved(self: Arc<Self>) {
        let (mut versions, mut is_failing) = (self.versions.subscribe(), false);
        while let Ok(version) = versions.wait_for(|it| it.saved < it.learned).await.map(|it| it.learned) {
            let identity = self.state.lock().sessions.membership.identity().clone();
            let (digest, has_log) = (identity.ledger.digest(), identity.ledger.do_all_store_revocations());
            let Ok(saved) = spawn_blocking(move || identity.save()).await else { return };
            // Where the ring stores revocations, one full disk need not hold up every retirement.
            if saved.is_ok() || has_log {
                self.state.lock().sessions.shown_digest = digest;
            }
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

    /// Asks `members`, a few at a time, until enough show that they have this node's notices.
    pub async fn await_confirmation(self: Arc<Self>, members: Vec<Contact>, enough: usize) {
        // One that was last heard before a cut may have more by now.
        members
            .iter()
            .for_each(|member| self.state.lock().sessions.forget_notices_of(&member.key, self.now()));
        let (mut unasked, mut asked_at) = (members.iter().cycle(), 0);
        let has_them = |member: &&Contact| self.state.lock().sessions.has_same_notices(&member.key);
        while members.iter().filter(has_them).count() < enough {
            if std::mem::replace(&mut asked_at, self.now()) != asked_at {
                for member in unasked.by_ref().take(FANOUT.min(members.len())) {
                    // Every release answers this, and the digests then bring on a repair.
                    self.send_control(&mut self.state.lock(), *member, &Control::ShowCredential);
                }
            }
            sleep(CONFIRM_POLL).await;
        }
    }

    /// Takes every notice that is in order, and reports the last that was not.
    pub fn learn(self: &Arc<Self>, state: &mut State, notices: Vec<Notice>) -> Result<(), Unauthorized> {
        let membership = &mut state.sessions.membership;
        let (was_revoked, replicas) = (membership.identity().is_revoked(), membership.identity().replicas());
        let was_put_out = membership.is_put_out();
        let required =
            |it: &Identity| it.is_admitted().then(|| (it.release_min(), it.oldest_fellow(), it.has_grown()));
        let was_required = required(membership.identity());
        let (mut news, mut result) = (Vec::new(), Ok(()));
        for notice in notices {
            match membership.learn(notice.clone()) {
                Ok(is_news) => news.extend(is_news.then_some(notice)),
                Err(refusal) => result = Err(refusal),
            }
        }
        if news.is_empty() {
            return result;
        }
        // Until the node is admitted, the file may hold an earlier key that was.
        if membership.identity().is_admitted() {
            self.versions.send_modify(|versions| versions.learned += 1);
        } else {
            state.sessions.shown_digest = membership.digest();
        }
        if membership.identity().is_revoked() && !was_revoked {
            state.inbox.push(Incoming::Revoked);
        }
        if membership.is_put_out() != was_put_out {
            state.inbox.push(Incoming::PutOut(!was_put_out));
        }
        if membership.identity().replicas() > replicas {
            state.inbox.push(Incoming::ReplicasRaised(membership.identity().replicas()));
        }
        if required(membership.identity()) != was_required {
            state.inbox.push(Incoming::ReleaseRequired);
        }
        let peers = state.sessions.live_peers(self.now());
        if news.iter().any(|notice| matches!(notice.decree(), Some(Decree::RetireAuthority(_)))) {
            // It may have dropped a key that the retired one added, and with it that key's members.
            state.sessions.forget_all();
        }
        state.repairs.behind_since = None;
        let news = Control::Notices(news);
        for peer in peers.into_iter().take(FANOUT) {
            self.send_control(state, peer, &news);
        }
        result
    }

    /// For a peer whose digest is not this node's.
    pub fn compare_notices(self: &Arc<Self>, state: &mut State, peer: Contact, digest: u32) {
        let (now, membership, repairs) = (self.now(), &state.sessions.membership, &mut state.repairs);
        if now < repairs.push_due {
            return;
        }
        let control = match (membership.notices_after(digest), repairs.behind_since) {
            (Some(lacked), _) => Control::Notices(lacked.to_vec()),
            // A peer that is only ahead sends the rest once it sees this node's digest.
            (None, None) => {
                repairs.behind_since = Some(now);
                return self.send_control(state, peer, &Control::Ping);
            }
            (None, Some(since)) if now < since + SPREAD_TIME => return,
            (None, Some(_)) => Control::Notices(membership.identity().notices().to_vec()),
        };
        let payload = codec::encode(&control);
        repairs.push_due = now + payload.len().div_ceil(REPAIR_BYTES_A_TICK) as Tick;
        self.send_frame(state, peer, frame::CONTROL, payload);
    }

    /// The reply has the notices that put this node out. Until then it may be serving a range that has been recovered.
    pub fn ask_why_dismissed(self: &Arc<Self>, state: &mut State, peer: SocketAddr) {
        if self.now() >= state.repairs.appeal_due && !state.sessions.membership.is_put_out() {
            state.repairs.appeal_due = self.now() + APPEAL_INTERVAL;
            let shared = self.clone();
            self.spawn(async move { drop(shared.hello(peer, None).await) });
        }
    }

    /// Greets a caller that may have been invited with a key of which this node has not heard.
    pub fn ask_for_notices(self: &Arc<Self>, state: &mut State, caller: SocketAddr) {
        if self.now() >= state.repairs.ask_due {
            state.repairs.ask_due = self.now() + ASK_INTERVAL;
            let shared = self.clone();
            self.spawn(async move { drop(shared.hello(caller, None).await) });
        }
    }
}
